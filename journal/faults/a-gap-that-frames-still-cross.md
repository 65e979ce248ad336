# A block beyond a gap that frames still cross took its old place again

Entry: new

**Found by** an independent tester (a model). Frames reach 150 m and ranging 70 m, and half of 32 stakes are moved 45 m. They closed, and were then usable at their old places for as long as the run lasted.

**Cause.** A link that failed to range was doubted only by the speed bound, so not at all for hours. Its peer was still heard, so it also counted as holding in every vote, and passed news of anchors.

**Fix.** `SeveredLinks`. Each row was added for a failure of those above it, on gaps of 45 and 60 m, with and without receivers in the block.

| failure | change |
| --- | --- |
| the find | A stake with a `cut` severs all its failing links. That alone left 14 outside their regions on 2 of 4 seeds, and 14 to 16 without receivers. |
| one link still ranged, and was outvoted | Severed peers vote as silent ones. |
| a stake with one link across raised no `cut` | The far end's range list counts too, if the own radio works. |
| a block without receivers closed after 30 to 40 rounds, or never | Severed links are lost ones to the isolation monitor, which then waits 12 rounds for news, not 20. |
| a restart brought the old place back for ten rounds | They are kept on disk. |
| so did a move while off, or a wipe | Where frames outreach ranging, a new life severs every old link until it answers. |
| up to 7 had false twin lobes for good | No pose comes from the patch of a severed peer, or of an unranged one that is no longer heard. I first blamed stale range lists, but none was in use. |
| 4% stayed closed after a plain restart | A peer's list is kept until its severed link has failed three times. |
| a stake on the near bank lost its patch | An absent stake that never could be ranged is not a missing link. |
| after a local ranging outage 0.85 was usable, not 0.96, and campaign seed 100001 missed `recovery` | Only a stake that knows frames to outreach ranging severs. |

**Not kept.** Only unlisting old links after a restart, and severing them after three failures, reopened as fast as before. But 3 of 16 runs took the old place again.

**Cost.** Where frames outreach ranging, ground reopens about five rounds later after a restart.
A far bank with no place leaves a handheld less ground on the near one: 8,600 m² in `test_a_gap_that_ends_all_ranging...`. It had 24,800 while all 24 stakes of that bank were usable and 65 m off. Its bound of 10,000 is now an expected failure.
The scoreboard was not run.

**Left.** After a wipe of half the stakes, six were outside their regions for a round or two on one seed. That was not traced.
If the data sheet overstates ranging's reach, a block without receivers takes 30 to 40 rounds to close.

**Tests.** `test_severed_links.py`.
