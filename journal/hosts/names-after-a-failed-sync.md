# A name was trusted after its folder's sync had failed

Entry: D32, D33

**Found by** an independent reader (a model), who injected an I/O error into a folder's sync. Journals and logs repeated the sync and went on. `make_folder` skipped it on a retry, since the folder existed. SQLite ignores that failure altogether, and `SqliteDisk.commit` returned.

**Cause.** The kernel may drop a change whose write has failed, and then report the next sync as clean. The code knew that of a file's pages, but not of a folder's entries.

**Fix.** `files.sync_new_name` removes a new file or folder if its name cannot be synced, so a retry makes it again. Journals, stakes' disks, votes and every folder that holds readings use it. A host's log is written anew under its name. A disk also syncs its folder itself after SQLite has made the write-ahead log, which SQLite removes and makes again if that fails.

Repeating the sync was the only other option, and it is what failed. **Cost:** two more syncs when a disk is first made, and one at each later opening.

**Tests.** `tests/storage/test_folder_syncs.py`.

## A lone host's drive

A drive that spoils more than 4 KiB round a write could take a synced reading at both ends, since a lone host has no mirror (D34). Its stakes now keep twins, as real ones do, and `readings` reads them. That costs a third sync for each commit of readings, and 130 to 400 kB of disk for each stake.
`icestake run` [came to keep them later](twins-under-run.md).
The test is `a_lone_hosts_reading_outlives`.
