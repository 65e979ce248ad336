# A stake wrote on to files that had been removed

Entry: new

**Found by** an independent tester (a model), on real processes. With a running stake's files deleted, as by a cleaner of scratch space, `submit` exited 0 for a reading that was on no disk. Nothing was refilled, and all was gone at the end.

**Cause.** SQLite does not notice in WAL mode that its file has lost its name. Nor did the hosts' logs.

**Fix.** After each commit, and in each wake on a host, a stake compares its open file and log with what their names hold. If they differ, it writes the disk anew from the open connection, so no refill is needed.
Whatever had taken the name is set aside. A file that is gone when it is opened again after an error counts as damaged, and is refilled. A host checks its logs at each sync, and once a second.

A tester of the fix found two gaps. The stamp of the last save was not written again, so after a kill the current disks gave way to older ones, and eight `lost` alarms vanished: a running host now keeps it.
A real stake had no socket and no lock until its restart: it now puts them back, and its disk, before each wake.

**Tests.** `test_disks_that_were_written_again_after_a_removal_outrank_those_of_the_last_stop`, `test_a_stake_whose_folder_was_removed_has_its_disk_its_lock_and_its_socket_again`, `test_a_commit_is_on_disk_though_the_open_files_were_removed`, `test_a_stake_that_commits_nothing_puts_its_removed_disk_back_in_its_next_wake`, `test_logs_that_are_removed_while_in_use_are_written_again`.

**Cost.** Two `stat` calls for each wake and each commit.
