# An upgrade overfilled real stakes' logs

Entry: K107

**Found by** an independent tester (a model). Nine stakes of 0.8.0, with files written by hand, went from 13 to 35% of their limits to 137 to 353% under 0.9.0.

**Cause.** A file without `collisions` had come to mean that frames collide.

**Fix.** At each start, such a stake checks its log against the limit under collisions. If it is over 110% of that, the file keeps its old meaning, and the log asks for a collection. The first start after one takes the new default.

**What lost.** Refusing to start would leave the stake dead. Going by the release that wrote the disk is not possible, since no slot surely tells.

**Test:** `test_a_file_without_collisions...` in `tests/engines/device/test_mishaps.py`.
