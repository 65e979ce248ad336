# Bytes in the second hour after a storm

**Open.** `test_censoring_resumes_after_a_storm_on_slow_ice` began to fail, at 1.254 times the calm twin's bytes against a limit of 1.25. Its seed and limit stand, and it passes again since later changes of traffic, none of which was aimed at it. The other layouts were not rerun.
The storm ends in round 240, and the test counts rounds 300 to 359. The changes to the detection of moves were suspected, since three layouts all did better without them.

**Trace.** Every record, map frame and ranging of that hour was counted, for all 80 stakes of the test's layout. "Without" has those changes undone, but for their part in `gnss/`.

| | calm | storm | storm, without |
| --- | --- | --- | --- |
| all bytes | 142,435 | 167,054 | 164,911 |
| bytes of map frames | 0 | 17,197 | 16,717 |
| bytes of tie points | 18,182 | 26,350 | 25,827 |
| bytes of beliefs | 21,340 | 22,088 | 21,736 |
| rangings | 1,069 | 1,061 | 1,068 |
| wakes in doubt about a move | 5 | 3 | 6 |

So the censoring of beliefs does resume. The excess has two causes, and both are there without the changes.

1. **The map.** A stake that has been deaf draws the next three editions (`STIRRED_EDITIONS`). They begin in rounds 256, 292 and 328, while the calm twin rests. From round 328 on that costs 12,307 bytes.
2. **Tie points.** As the storm ends, nine stakes step by 0.4 to 0.9 m, which unsettles them for 60 rounds. Three are receivers, and each later shift of 0.16 m floods a tie point.
   On layout 2, two receivers' beliefs are over 0.9 m wide, so they stay unsettled for 120 rounds. Tie points there cost 49,929 bytes, or 41,117 without the changes, against 11,529 in calm.

**Did the changes make it worse?** That is not shown, nor ruled out. These are the storm's 32 stakes, in bytes an hour each.

| layout | storm / calm | ratio | without: storm / calm | ratio |
| --- | --- | --- | --- | --- |
| 1 | 1,925 / 1,535 | 1.254 | 1,834 / 1,637 | 1.121 |
| 2 | 2,554 / 1,791 | 1.426 | 2,182 / 1,880 | 1.161 |
| 3 | 2,014 / 1,750 | 1.151 | not kept | 1.111 |
| 4 | 2,109 / 1,571 | 1.343 | 2,009 / 1,571 | 1.279 |
| 5 | 2,065 / 1,681 | 1.229 | 2,070 / 1,681 | 1.232 |
| 6 | 2,161 / 1,849 | 1.169 | 2,178 / 1,855 | 1.174 |
| 7 | 1,873 / 1,803 | 1.039 | 1,875 / 1,566 | 1.198 |

Layouts 4 to 7 were drawn after the suspicion arose. They average 1.19 with the changes and 1.22 without, and layout 4 misses the limit either way.
On layout 1, over half of the rise comes from a cheaper calm twin. But the storm's own bytes rose by 5 to 17% on three layouts of six, and fell by under 1% on the others.

**Wrong guesses.** That open votes keep stakes awake, and that awaited peers are ranged more. The first table's last two rows refute both.

**Why there is no fix.** None was tried. Two editions in place of three would probably pass this layout, but not layout 2. The third is also what puts slowly reopening ground back on the map, so dropping it needs the handhelds' fault runs.
The better lead is why stakes step by up to 0.9 m as a storm ends, on ice that has moved 6 cm.

**Why they step.** Logging every step over 0.25 m shows it. Some 40 rounds into the storm, the stakes beside it drop their silent peers' beliefs, and settle 0.3 to 0.5 m away on one to four links. The steps at its end undo that, and are over by round 253.
So those stakes should settle again by about round 306, early in the hour that is counted. Keeping a silent peer's belief while the ice cannot have changed its link would end the steps, and was not tried.
