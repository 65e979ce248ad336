# A minority of the hosts acknowledged readings

Entry: D8, D9, D10, D11

**Found by** independent testers (models), over three releases. Hosts that were cut off together went on acknowledging readings that only they held. If they then lost their disks, the readings were gone. A backup from during the cut, or a keeper that was first launched behind it, also hid the loss from `readings`.

**Cause.** There were two rules. A client's reading needed another rack and a third machine. A measured one was released to the record on whatever keepers a search had found, down to one. Neither asked whether the host was on the larger side of a cut, so without racks a submission whose key had been granted earlier was confirmed there too.

**Fix.** There is one rule, in `Mirror._release_what_is_kept`. The keepers must be good enough for a client, and the host must hold the lease of `transport/majority.py`, which already guarded keys.
A lease can outlive a cut by up to 12 s. That is harmless with the two usual keepers, since the reading is then on three machines in two racks. With any other choice, the host needs word of most machines from after it made that choice.

| option | outcome |
|---|---|
| keep both rules, and make `readings` doubt more | It was the design until now. Each release found another way to hide the loss, and a doubt brings nothing back. |
| stop the stakes of a minority | It is not needed for safety. Their readings wait in the log, and are released with their own times once the cut ends. |
| ask for later word for every reading | Each would wait for a spread of gossip, and three machines already keep the promise. |
| ask for later word only when a new stand-in is chosen | This was the first draft. It missed a host that is left with one of its usual keepers: on 1,000 hosts the lease of 12 s outlasts the 10 s after which a third machine is given up. |

**What went.** A new host used to release nothing, and to vouch for no copy, until it had once heard most machines and another rack. It kept that fact in its log, and its owners had a timer for keepers that never vouched. The lease and [the rule for late launches](empty-disks-count-as-lost.md) replace all of that.

**Cost.** A cut-off minority, or the survivor of two racks, records no reading until the cut ends or the others are retired. Among three hosts, one whose disk is full holds up the other two. This table shows the seconds from a keeper's death to the next acknowledgement. It is one run each of `benchmarks.cluster`, whose tick is 0.2 s, at 1% loss.

| hosts | 3 | 5 | 12 | 50 |
|---|---|---|---|---|
| 0.10.0 | 2.8 | 2.8 | 2.8 | 3.4 |
| now | 10.6 | 3.2 | 3.8 | 4.6 |

**Tests.** `cut_off_together_acknowledge_nothing`, `does_not_hear_most_machines` and `count_only_after_later_word`. On real hosts, `test_split_brain.py` and `lost_behind_a_cut`. The simulation's checker now wants two racks at every release, and not only in a calm.
