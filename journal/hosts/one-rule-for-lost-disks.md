# `readings` missed a loss in four more ways

Entry: new

**Found by** independent testers (models), for the third time. Each time `readings` exited with 0 without acknowledged readings.

| history | why no doubt arose |
|---|---|
| a host lost both folders, and its keepers only `--data` | a keeper's record excused it, though its copies of others' logs are not in its record |
| a rack was stopped cleanly, ran again behind a cut and was lost, and one machine stayed away | a clean stop passed for that host's last |
| a host was lost with both its keepers, and backups of the three were given | nobody else noted how far they had come |
| a rack was cut off from its launch, and lost | it left no trace, and looked like one that was launched late |

**Cause.** [The first design](machines-lost-together.md) listed excuses for a life, and each excuse proved less than it was taken for.

**Fix.** One rule: each moment of a host is shown by a disk of its own, or lies in a silence. Only a disk, a retirement or the run's end closes one. Two silences that overlap are a doubt, unless both hosts' records are here. Three things feed that rule.

- A host tells its neighbours and keepers of each sign, and they put the newest in their reports, as it does itself. A disk or record that is older than that shows nothing. No times are compared, so overload does not matter.
- A life signs that it has logged an earlier life's record again. Without that, killing all hosts and cleaning `--data` would make any one later loss a doubt.
- A host releases nothing, and calls its copies all gap, until it has once heard most machines and another rack. It signs that in its log, so later lives need not wait. So the time before a host's first trace needs no account.

**Rejected.**

| option | why not |
|---|---|
| doubt every first life that begins in mid-run | two machines that are launched late would give exit 1 |
| log what each neighbour has said | about ten times the signs, in every copy |
| a new host does not answer offers | its wards would seek stand-ins, whose copies then spread |

**Cost.** Hosts whose survey starts without most of its machines, or with one rack alone, hold their acknowledgements back until the others start or are retired. `submit` already waited then. A machine that loses `--data` as another loses both folders now gives exit 1, though nothing may be missing. A packet to each neighbour every 5 s.

**Left.** A backup from a host's last 5 s in touch, or from during the cut, still passes. So does the loss of most machines, in two racks or with no racks, that the rest never heard.

**Tests.** `tests/record/test_accounting.py`, and in `tests/engines/test_lost_together.py` `both_its_keepers`, `have_never_heard` and `killed_and_cleaned`. The first now waits until a survivor's report has word of the three from after the backup. The backup with no such word is the expected failure of `backups_do_not_hide_what_a_host`, which needs no real time.
