# A block that rifts away leaves its regions

Entry: new

**Found by** an independent tester (a model). Half of a grid moves off from the half that has the receivers, at 2.7 m a day, with two-hour rounds and no fault. From the 14th day coverage was 50 to 78%, and the block was up to 50 m off.

**Cause.** The links across the rift pass out of range one by one. Medians over the block, on seed 2:

| round | links across | links still in the mesh | error (m) | semi-axis (m) | age of the newest baseline (rounds) |
| --- | --- | --- | --- | --- | --- |
| 64 | 11 | 12 | 2 | 11 | 6 |
| 168 | 2 | 5 | 12 | 33 | 45 |
| 184 | 2 | 4 | 19 | 19 | 71 |
| 224 | 0 | 1 | 25 | 26 | 112 |

Parted links go on holding the block in the mesh and in the patches. It stops following the ice, and its particles even narrow. The allowance for a slip never starts, since the block's own links are fresh and one link is enough to bring fixes.

**Fix.** `bp/detachment.py`. A stake is parting if its particles are loose, and either they came loose while the ice sheared or no new baseline reaches it. Its deviation then never falls, and grows with the speed bound, until it is firm again.
Stakes that were always loose, or that lose peers on still ice, keep their width.

| attempt | worst coverage: two-hour rounds | 300 s rounds at 25 m a day |
| --- | --- | --- |
| as it was | 55% | 75% |
| stale baselines alone | 95 to 97% on three seeds | 90 and 85%: an anchor beside the rift stays in the block's patches, so its baseline looks new |
| **or loosened in a shear** | 100% on a fourth | 90, 95, 100 and 97% |

The case itself, as one process a stake, now has 100% in every round.

**Tests.** `tests/stake/bp/test_detachment.py`.

**Cost.** A district that comes loose in a shear and stays so widens without end, even if the ice then stops. Its reach was about 5 m or more already.
