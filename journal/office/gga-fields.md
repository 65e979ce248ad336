# Sound GGA sentences were refused, and empty ones taken

Entry: T18

**Found by** an independent tester (a model): a sentence that ends in a station id of letters was "damaged", and one with no count
of satellites and no HDOP was taken.

**Cause.** The library typed all 14 fields, though the stake uses eight. The two limits were skipped for an empty field.

**Fix.** Only the first eight fields are parsed, after the checksum of the whole. Empty satellites, HDOP or time are refused with
that cause, and so is an HDOP of 0, which no geometry gives.

**Tests:** `test_the_fields_after_the_hdop_do_not_matter` and `test_any_other_is_refused_with_its_cause` in `tests/engines/device/test_devices.py`.
