# A backup was copied over a running disk

Entry: upkeep-5

**Found by** an independent tester (a model). `cp -a` put old files over two running stakes' disks. Neither noticed, a confirmed submission was on no disk, and `collect` exited 0.

**Cause.** A replaced file was known by its inode, which `cp` keeps.

**Fix.** Before each use of its disk a stake compares the size and time of both files with those that it left, and at each wake SQLite's `data_version` too. The old contents are gone by then, so it ends as in a crash.
Its next life is refilled by its neighbours and its host.

**What lost.** Treating it as damage begins a new life only in the ledger, and a host restores its own copies only at a boot.

**Cost.** Two `stat` calls for each use of the disk. `touch` restarts a stake.

**Test:** `test_a_disk_that_a_backup_was_copied_over...` in `tests/storage/test_sqlite.py`, and one in `tests/engines/device/test_mishaps.py`.
