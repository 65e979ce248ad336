# Damage that SQLite does not report

Entry: L18

**Found by** an independent tester (a model): one flipped bit in a `-wal` file gave "Wrote 0 readings" and exit 0, on six of six disks. Another found that a torn backup passed for sound.

**Cause.** SQLite takes a bad frame for the end of its log. And readers checked rows, but not the file's structure.

**Fix.** `storage/wal.py` looks for whole commits behind a bad frame, and readers run the integrity check. They name such a disk, give its sound rows, and do
not exit 0. A first attempt passed damage to the very last commit, which looks like a power cut, and gave no row from behind the damage.
Now the `-shm` index tells whether that commit was complete, and the rows are read from a copy with every frame applied. The original is not opened, since
SQLite would rebuild the index. Only if the index is lost too does damage to the last frame pass.

**Tests:** `test_damage_inside_a_disks_log_...` and the one after it in `tests/storage/test_copies.py`; `test_a_flipped_bit_anywhere_...` in `tests/cli/test_readings_copies.py`.
