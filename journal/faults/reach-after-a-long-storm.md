# Reach stayed high after a long storm

Entry: new, R7

**Found by** the test suite, after [the fix for receivers on still banks](../receivers/receivers-on-still-banks.md). The six-hour storms of `test_defences.py` broke `recovery` on reach,
their traffic stayed 1.3 to 1.6 times that of calm weather, and `frostmark` missed the same way on seed 5342.

**Cause.** I split the variance of the storm's stakes into its terms (medians, in m²; the silence ends in round 420):

| round | 430 | 450 | 470 | 490 |
| --- | --- | --- | --- | --- |
| the slip | 0.86 | 0.25 | 0 | 0 |
| the allowance for a trailing mesh | 0.75 | 0.75 | 0.75 | 0.35 |
| all of it | 2.09 | 1.34 | 0.97 | 0.54 |
| all of it at 0.7.0 | 1.26 | 0.57 | 0.25 | 0.25 |
| **all of it with this fix** | 2.05 | 0.56 | 0.28 | 0.26 |

After a storm each link catches up in its own time, over half an hour. `bp/lag.py` took that for new shear, though the slip already allowed for it, and remembered it for 40 rounds more.
It forgot the links' past only under a slip of over 2.5 m, which was gone in five rounds. The same figure kept the stakes from settling, hence the traffic.

**Fix.** While the slip is the larger allowance, what a stake's ranges and estimate do belongs to the slip. So does a link whose peer is away or has slipped.
A strain also counts only [until the mesh has followed it](../localization/shear-seen-from-the-place.md). That alone was not enough: 0.33 m² was left in round 470.

**Tests.** The four six-hour storms of `tests/benchmarks/test_defences.py`, as they were at 0.7.0.
