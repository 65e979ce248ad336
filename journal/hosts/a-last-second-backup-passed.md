# A backup from a host's last seconds passed for its folder

Entry: D12

**Found by** an independent tester (a model). A host and its keepers acknowledged a reading just after backups were made, and were then lost. Given the backups, `readings` exited with 0.

**Cause.** A folder stood for a life if it had the last sign of life that anybody knew of. Signs come every 5 s, and readings and copies come between them.

| option | outcome |
|---|---|
| a sign before every acknowledgement | The others would have to be told before each, or the sign is lost with the reading. |
| a life without an end mark is shown only by a later life, or by a host that still holds its lock | It is sound even against snapshots. But after a power cut or a killed job, the true folders would give exit 1 until every host had run again. |
| keep each log's length in `/dev/shm` | It ends with a reboot, and a reader on another machine cannot see it. |
| tell the files that the host wrote from copies of them | It was chosen. The votes already do so. |

**Fix.** A host seals its `hosts/` and `mirror/` folders as it starts, and removes the seals as it stops (`storage/seal.py`). A seal is an empty file, and a note of the time at which its inode changed, which no copy keeps. A folder with a broken seal does not stand for its last life, by its logs or by its record. Nor does one whose logs were put back in place with their old times.

**Cost.** If the folders of two or more running or killed hosts are copied elsewhere, or given a `chmod`, `readings` lists their rows and exits with 1.

**Left.** A snapshot of a whole disk keeps the seal. A host that is started on a backup seals it anew, since the same happens when a killed host's folder is moved to another machine. Both need the host and both its keepers to go back to their last 5 s. The folders of 0.10.0 have no seals, and are read as before.

**Tests.** `backups_do_not_hide`, `nor_do_backups_that_are_put_back` and `have_stopped_may_be_copied`.
