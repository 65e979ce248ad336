# A second reading after bookings and sweeps

An independent reader (a model), who wrote none of these changes, read the changed and removed lines of the tests and checkers from 750ae30b to 0487c55c. The verdicts are for that commit.
The checkers are as strict as before, or stricter. I found no edit that hides an unsafe map, and no safety test that passes by a blank one. Most rows have left the gate, but not all, so **the gate stays shut.**

## Changes that I rejected

Both were put right before that commit, and I read the corrections.

| change | why | now |
| --- | --- | --- |
| `test_two_surveys` may miss three draws of six, where it was two. | The rate was meant for its set-up, but also excused the comparison that is its point. | No rate excuses the comparison. The higher count stands, as the record of a bug that closes ground. |
| `a_mistaken_stake_at_a_storms_rim` got a rate. | That nobody else restarts, and that nobody is called `moved`, came after the assertion that misses. So half the draws never reached them. | Both come first, and no rate excuses them. |

## Two wrong answers that I found

**The office shows a wiped district's gap as clear.** Among 48 stakes, a gap of 3 m opens in round 33. Nine of the twelve columns are wiped in round 45, and the gateway stands outside them.
The office shows all 132 m of the gap as clear from hour 1.9 until the run ends in hour 30, and `route` crosses it. The central map bars it. Commit 750ae30b does the same.
In two runs whose gap came after three and five hours, the office barred it, since it had earlier readings. The journal had called this the limit of a gap before a link's first range, but here the stakes know that they have forgotten.
It is now an expected failure, and the office's file no longer reopens such ground on a handheld. The office's own map is not fixed.

**A logged row can become two readings.** If both ends of a link are wiped and are handed their field log again, bystanders keep the first reading and the other end makes a second. That happened on three of the four seeds that I ran of `handed_out_again_to_an_empty_disk`, though not on its own.

## The checkers

| checker | verdict |
| --- | --- |
| `clear_ground.py` | Accepted, and stricter. It now judges every row of a driving handheld, which answers the last reading. Its 500 m are the contract's. It does not judge ground that only the office's file can reopen, and **no record has such a map,** though teams will use it for most of a season. |
| `ahead_share.py`, the audit and `benchmarks/gaps/judge.py` | Accepted. The old figures are computed as before, the audit lets a word last 15 rounds and not 64, and the judge has a fourth map. |
| `benchmarks/gaps/by_radio.py` | Accepted, but it is looser. After nine gaps had missed, it came to leave out what lies in no triangle of links. A handheld draws by the same longest side. Its "none of 378" shows little, since over 90% of the sound ice is doubted too. |
| The cluster's checker | Accepted, and stricter. An ousted machine's acknowledgement is now a breach. Its simulation was corrected after a seed failed, and now forgets copies that a host has dropped. The checker counts fewer copies for that, but the faults spare the last ones more carefully. |

## Tests that went with their mechanisms

| tests | verdict |
| --- | --- |
| Alerts, silence, pulses, tiles, rest and kept bars | Accepted. Their faults are in `test_map_by_radio.py`, and in `test_late_news.py`, whose cases and limits are unchanged. A restart of all stakes was not carried over, so I ran it. It is safe, and the map is blank one round later than before. |
| The uplink's relay, receipts and renewals | Accepted, but for one case. The new carrier has cases of the same kinds, and the office's lease is judged after 22 minutes, where it was an hour. But the one-way link was not carried over, and needs a case. With 30% of links one-way, the office heard of all 48 stakes in my one run. Only 35 were usable there, against 43 on 750ae30b, which I did not trace. |
| The solved hinge and the test for echoes | Accepted. They tested units, and the cases that judge those faults from estimates keep their limits. |
| A wiped district's gap | Accepted. The seeds and faults stand, and no rule is switched off any more. The handheld shows none of that ground, but it must have heard of a hectare of it, so a dead radio would not pass. The helper says that the office would not reopen the gap, but looks at the central map. That is how the bug above was missed. |

## Other changes to tests

| change | verdict |
| --- | --- |
| Coverage in `test_map_by_radio.py` | Accepted as a cost of the design. "All stakes" became 95%, and three assertions were loosened again after their first run. Every case that asserts an absence also demands ground, and news must come in five or ten rounds, where it had twenty. |
| `a_handheld_out_of_earshot` | Accepted, though its author did not list the edit. The bar may now shrink by 46 m. It fell from 2.1 to 1.2 ha, still covered its link, and no ground was clear. |
| `one_broken_link` | Accepted, but the flip was not shown on unchanged code. The old test missed no draw of six before, and all six now. It passes if it begins one to six rounds later, so the cause is the phase of one link's ranging. Its assertions stand. |
| `the_epoch_of_every_placed_estimate` | Accepted under D22 below. It is looser than the test that it replaces, which asked for what no design can give. Its run was lengthened after a failure, which judges more rows and asks for a place later. |
| The traverse of two rows | Accepted. Its further receiver keeps the ground open before the gap, so the bar is still the gap's own. Such a traverse is now closed beyond its last receiver, and `provision` refuses it too. |
| The crevasse on an even slope | Accepted as a decided reversal. It is measured on day 30 and not on day 12, where its value must now be right to 0.1 m. |
| `test_field_logs.py` | Accepted. It excepts only readings whose two ends were both wiped, as the contract does. But it would now pass the second reading above. |
| `a_restored_office_closes_the_ground` | Accepted. It looks three hours after the restore, and not nine. I looked after nine too, and the gap was barred in both cases. |
| `cli/test_handheld.py` and `test_windows.py` | Accepted. The first waits for ground on both hosts and then asserts safety, so a blank fails it. The second judges three rows, and not one. |
| `read_live_altimeters` | Accepted. It takes the mean of ten rows from real processes, and not the last, against the same 2 m. |
| The drifting receiver, the flooded hub, damaged frames and the failure detector's benches | Accepted. Each switches off or sets aside a new mechanism that is not its subject, and keeps its limits. |
| `silent_stakes_widen[7]`, `13_times_the_bound` and the audit's flat batteries | Their expected failures went because a redraw passes. Nothing was fixed, so three open bugs have no test that shows them. |
| `a_third_gps_stake`, the vigil on batteries, `random_faults_break_no_promise[2]`, `halves_that_slid`, `the_ground_opens_again` and `a_proof_outlives_its_mark` | These are honest records of regressions, and not replacements that are as strict. None excuses an unsafe map. |

## Rows that leave the gate

| rows | why |
| --- | --- |
| R1, R2, R4, R6, R7, R9 | Fixed for new fleets, which give no place from an unmarked receiver. The rest is the agreed limit. R4's threshold only moves the edge, and a longer wait after a wipe would break `recovery` in a sound survey. |
| R5 | Fixed. None of 36 fresh surveys breaks `honest`. |
| R22 | Agreed. Every design has a lease, and this one ends 22 minutes after a sweep, where it was 2.5 hours. |
| R24, R25 | Fixed. What is left of R25 is R26's limit. |
| R37, R38 | Fixed. A handheld shows no more of such ground than the office does. That is 20% of a piece of the Aletsch on day 60, and 4% on day 119, so closed ground is now the problem. |
| R42, R49, and the small move | Fixed. One seed of 24 still lists a moved row's line in the wrong lane on one day. |
| R44, a stake that goes off | Fixed, on its old seed and limits. |
| D7's late refill | Agreed. The sum is now limited, and no limit gives a deadline under a loss that nobody stated. |
| D22 | Agreed. The contract demands a first row, which has the inputs of a first boot. A reader that passes over it keeps a valid estimate. |
| R16's regions, a proven time, and a missed change of settings | Agreed. Each has the inputs of a sound survey. The time's bounds come from the code, and were never measured. |

## Not checked

I ran the cases named above, and took every other count from its author. I ran no test on real processes, and took out no fix to see its test fail.
I read wholly new tests only where they replace old ones, and of the uplink's and the hinge's deleted tests only the names. I did not read the changed units of the flood, the planner and the regions, `test_suspicions.py`, `test_both_ends.py`, the map's bench or the tests of the spares.
I did not judge known issues that were not in the last reading's table, such as a field of gaps in ice that shrinks. None of the designs below was built.

## Rows that are still behind the gate

| rows | what is left | the simplest design |
| --- | --- | --- |
| D7, K108 | A reading is not retold for ten rounds after a restart, or in a scarce radio's cold start. A restart also forgets which were not retold. | Defer submissions then, and acknowledge measured readings once they are retold. Keep the mark on the disk. |
| R16, R20 | A handheld without the office's bars shows this ground, and so does the office for two days. No test opens a gap in a neck. | Take the bars from the planned links until there are readings, and put them in the handheld's file. |
| R23 | The office misses a gap whose district is wiped before its first readings come, which can take days. | A standing says when its stake forgot. The office bars links of which it has no earlier reading, until a crew has inspected them. |
| R36 | By default a handheld shows a crevasse of 0.5 m that the office has listed. | `needs_office` is built. `provision` could set it wherever there is a gateway. It is off by a decision, and not for want of a design. |
| R43 | With fixed altitudes, a brink is still called measured. | Leave such a line `suspected` unless the slopes rule a brink out. It closes the same ground. |
| R44 | Ice of 13 times the bound breaks `honest` in one survey of 17. | Its entry has one, which costs 0.14 of the open share there. |
| new | After a pause, the central map shows a gap as clear again for two to four minutes, and a handheld did so in one row after a silence. | Count no stake until its links have been ranged again, as the office now does. |
| new | Stakes that slip 2.5 m with their receivers break `honest`, also on 750ae30b. Coverage falls as low as 62%. | Widen when the fixes lean one way, or when a gap is found between anchors. |
| new | The office closes less round a cut link than the full record does. | Close the links of each stake that has news, and the necks that this leaves. |
| new | A logged row can become two readings. | Name a logged reading by its link and time, whichever end asked. |

The two readings that an ousted host acknowledged and lost were fixed, and an independent tester (a model) repeated that history without a loss.
