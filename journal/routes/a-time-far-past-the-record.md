# A time far past the record

Entry: new

**Found by** an independent tester (a model).

**How it showed.** `export --at 9999999999d` did not return, or blamed the survey's CRS.

**Cause.** Regions grow without limit, and GeoJSON gets a corner for every 200 m of their rims.

**Fix.** A time over ten years past the record is refused at once.

**Test.** `test_a_time_far_past_the_record_is_refused`.
