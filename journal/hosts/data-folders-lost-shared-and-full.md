# `--data` folders that were not found, were shared, or were full

Entry: hosts-8, upkeep-6, hosts-4

**Found by** independent testers (models).

| how it showed | cause | fix |
|---|---|---|
| with RUN lost and one port changed, every host started on empty disks, and a key was granted twice | the folder's name hashed the addresses and the scenario's bytes | it hashes only what cannot change in a run: the scenario's meaning, the start, the speed-up and the count of hosts. A folder with the old name gets a link of the new one |
| a host on a copy of RUN wrote to the live host's disks, whose `collect` then missed their readings | only RUN was locked | the folder of the disks is locked too |
| a host that was stopped with `--data` full waited a minute, and saved no disk | the save began with a stamp in `--data` | that stamp may fail, and the folder then passes for the older of two equal copies |

A link that a cleaner has left without its folder no longer stops a start.

**Left.** A folder of 0.9.0 does not say whose it is. If RUN is lost and `hosts.txt` changes before this release has run on it, the host only names it in `host.log`, with the link to make.

**Tests.** `tests/engines/host/test_starting.py`, `test_machines_that_are_lost_in_turn_and_then_all_their_runs_leave_no_doubt_under_a_new_hosts_file`, `test_disks_are_saved_from_a_data_folder_that_is_full`.
