# A backup was copied over a running disk

Entry: upkeep-5

**Found by** an independent tester (a model). `cp -a` put old files over two running stakes' disks. Neither noticed, a confirmed submission was on no disk, and `collect` exited 0.

**Cause.** A replaced file was known by its inode, which `cp` keeps.

**Fix.** Before each use of its disk a stake compares the size and time of both files with those that it left, and at each wake SQLite's `data_version` too. The contents are gone by then,
so it keeps an image and the commits since in a file without a name, and writes the disk again from that.

**What failed.** My first fix only restarted the stake, as the tester had suggested. The find still lost its reading: both ends had been written over, and a host gives readings back only when it starts or stops.
Closing such a disk also ran a checkpoint, which copied a foreign log's zeros over the file's header. A second connection now stays open across the close.
Another tester (a model) then stalled the copy with the mapped `-shm` cut to nothing, and both stakes died by SIGBUS with their shadows. Its size is now watched too.

**Cost.** Three `stat` calls for each use of the disk, one unsynced write for each commit, one more open file, and up to twice the disk's size plus 32 KiB. A crash between the copy and the next wake leaves an old disk.

**Tests:** `test_a_disk_that_a_backup_is_copied_over...` and the next in `tests/storage/test_sqlite.py`.
