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

## Two faults in this fix

Both were found by an independent tester (a model).

**An unknown keeper stopped a sound host.** A machine with no route out of its rack stayed unknown. Its ward took each longer, all-gap answer for progress, so it sought no stand-in and acknowledged nothing for 70 rounds. A known host now counts such a keeper as not taking after five silences (at least 5 s), and goes on asking it. The wait keeps an ordinary launch from spreading copies. Where no other machine can stand in, `submit` still exits with 75, as beside a full disk. The test is `test_a_keeper_that_stays_unknown_has_a_stand_in_until_it_is_known`. `test_nothing_is_released_by_a_host_that_is_not_yet_known_or_on_its_word` had asserted the stall, so it now removes the possible stand-ins.

**A meeting before the start left no trace.** Hosts became known while they waited for `--start-at`, but wrote no signs until then. So witnesses that restarted forgot them, and `readings` exited with 0 without 52 acknowledged readings. A known host now signs whom it hears at once. Those signs stay on its own disk until something follows them, so a launch sends no more than before. A silence that ends before the start is no doubt. Making hosts wait for word from after the start was rejected, since a rack that is cut off just before it would acknowledge nothing. If the witnesses lose their disks too before the start, the meeting is still forgotten. The tests are `test_hosts_that_meet_before_the_start_note_it_on_their_own_disks_and_copy_it_only_later` and `test_hosts_that_are_lost_and_back_before_the_start_have_lost_nothing`.
