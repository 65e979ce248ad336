# A stake whose folder was replaced by a copy has no socket and no lock

Entry: W36

**Found by** an independent tester (a model), in 2 runs of 2. The stake writes its disk again, but `--collect` and `--status` exit 75, and a second `icestake stake` on that disk is not refused. A restart cures it.

**Cause.** `put_back`, which cares for [removed files](files-removed-while-open.md), asks only whether the lock and the socket have their names. The copy has both, as other files.

**Fix.** The disk owns the lock, and compares the locked file's device and inode with those of the name before each commit and each wake. If they differ it locks the new
file. A socket counts as there only if it takes a connection, since `cp -a` copies the name alone.

A second process can still win the lock in the round before the first looks. The first then treats its disk as failing: it acknowledges nothing, and does not write its own
state over the other's files, as it used to. It takes them back when the other ends.

**Tests.** `test_a_stake_whose_folder_was_replaced_by_a_copy_has_its_lock_again`, and the two after it.

**Cost.** Four `stat` calls a commit, and one connection to itself a wake.
