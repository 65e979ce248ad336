# `check` held all the hosts' disks in memory

Entry: K131

**Found by** an independent reader (a model), in the manual. A season's record could end `check` for lack of memory, with no verdict.

**Cause.** Only a sim's dumps were streamed, since each of its disks is in one dump alone. A host's disk can be in a file, several dumps, a backup and the logs, and those were united whole. The clear share also maps every reading at once, after the promises have been judged.

**Fix.** One rule replaces the sim's special case. A first pass finds where each stake's copies are and how large, and lots of 16 MiB are then united in turn. The clear share is left out, with the reason, if its 100 bytes a reading are not free.

| 1,000 SQLite disks of 2,400 readings | peak MiB | CPU s |
| --- | --- | --- |
| before | 1,435 | 16.6 |
| after | 396 | 16.3 |

Each was run once, on a busy machine. No record of a whole season has been checked.

**Cost.** Files are read on one core, where over 4,000 were read on up to eight.

**Not streamed:** log entries that stand in for machines that are gone, and the `readings` command.

**Tests:** `real_disks_are_united_a_few_at_a_time`, and `would_not_fit_in_memory`.
