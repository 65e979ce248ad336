# A host that was run again overwrote its saved disks

Entry: L7

**Found by** an independent tester (a model): 129 of 506 readings went when a host was run again, after the end, on an empty scratch disk.

**Cause.** Every life dumped under one name. **Fix.** A dump never replaces another; readers unite them.

**Test:** `test_a_second_dump_takes_nothing_from_the_first` in `tests/storage/test_copies.py`.
