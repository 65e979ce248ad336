# `--readings` replaced a whole list with an empty one

Entry: new

**Found by** an independent tester (a model), on real stakes with mock radios.

**How it showed.** A stake set its damaged disk aside, and had no radio for a refill. `--readings` wrote 0 rows over the earlier 8, exited 0, and named no damage.

**Cause.** The earlier list was kept only while the disk in use was itself damaged.

**Fix.** It is kept whenever it has a reading that the new list lacks, which also covers a new card and another stake's list. Disks that were set aside are named.

**Test.** `tests/engines/device/test_station.py::test_a_list_of_readings_outlives_a_disk_that_was_set_aside`.
