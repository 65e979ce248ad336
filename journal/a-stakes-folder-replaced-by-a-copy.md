# A stake whose folder was replaced by a copy has no socket and no lock

Entry: new

**Found by** an independent tester (a model), in 2 runs of 2. The stake writes its disk again, but `--collect` and `--status` exit 75, and a second `icestake stake` on that disk is not refused. A restart cures it.

**Cause.** `put_back`, which cares for [removed files](files-removed-while-open.md), asks only whether the lock and the socket have their names. The copy has both, as other files.

**Open.** No fix was tried. It should compare their identities, as the disk does.

**Test.** `test_a_stake_whose_folder_was_replaced_by_a_copy_has_its_lock_again` is expected to fail.
