# Receivers on still banks

Entry: H4

**Found by** an independent tester (a model). With all receivers on a valley glacier's banks and no fault, stakes trailed the ice by 3 to 7 m
and claimed 3 to 4 m. Coverage fell to 55% with six-hour rounds, and 12% with daily ones. Six of 12 drawn surveys of that kind broke `honest`.

**Cause.** The ice's speed was the fastest receiver's, or 5% of the bound. Patches were then never rebuilt, so images were 45 rounds old and 5 m behind
with a deviation of 0.85 m. The mesh itself follows a shear 15 to 60 rounds late. No term of the error model allowed for either.

**Fix.** The working speed is the bound, where that is over 5 cm a round. With short rounds, the pull that went with it held the mesh back. `bp/lag.py` adds what the mesh may trail by: a part that links cannot yet have shown, and a part
that they show. Each stake fits a strain to the changes of its ranges, and passes on the second largest figure that it hears, in one more byte of its belief.
A stake in shearing ice does not settle.

| attempt | worst coverage: six-hour rounds, daily rounds |
| --- | --- |
| as it was | 55%, 12% |
| the bound as the speed, alone | 37%, 40%: the pull to stale images is worse than the mesh's own lag |
| and the strain that links show | 45%, 68%: a range keeps to its old trend until the ice has moved about 2.7 m |
| and 2.2 m for shear that they cannot yet show | 96%, 96%, but a narrower valley fell to 78% |
| and that lag as 2 deviations, not 2.5; patches twice as often | 97% in that valley, but stakes a hop from a receiver closed on slow ice |
| 1.2 m once links have trends | a tenfold surge fell to 57% |
| 1.6 m, and links that jump count as shear | that surge held on four runs. The jumps added nothing, and one bad link closed a whole survey |
| **1.6 m, and one link alone shows no strain** | two of seven such surges fall to 78% and 88% for a few rounds |
| half of that where receivers move | 65% in a surge between banks that slide |
| less of the shown lag where a receiver is fast | 50% with one receiver on the fast ice |

**Tests.** `test_lively_ice.py`: `test_regions_hold_ice_that_flows_between_receivers_on_its_still_banks` (40% and 12% before), and
`test_slow_ice_stays_open_though_the_bound_lets_it_move_far_in_a_round` for the price.

**Cost.** Ice that shears by a tenth of a metre a round between its receivers is now mostly closed, as its error of 3 to 5 m asks. On any ice, a stake 1.6 radio ranges
from a receiver has 0.64 m² more variance once the bound allows 0.06 m a round, and 0.05 m² at `frostmark`'s settings. 

It left the start of a surge uncovered, and closed steady shear among receivers. [Both are mended](../localization/shear-seen-from-the-place.md).
