# Recovery is still missed

Entry: R3, R4, R5, R6, R7

**Found by** independent testers (models) and by the fault campaign. Each shows as `recovery BROKEN`, nearly always on median error.
[An ideal observer](recovery-floor.md) misses in about 2% of such surveys, so part of this is the promise's own floor.

**No fix has been tried in this round.** The cases were run again after the fixes to lost data and false confidence, which redraw them:

| id | case | now |
|---|---|---|
| R3 | a plain partition, seeds 15 and 163 | 15 misses, 163 holds by the redraw |
| R4 | `benchmarks.refills collisions --order half`, seeds 411 to 413 | 411 misses; at 83a0b7d 411 and 412 did. Open share is 0.05 to 0.07, and was 0.06 to 0.14 |
| R5 | a week-old survey, half wiped | not run |
| R6 | `benchmarks.campaign --seeds 12080,12200` | both miss: 0.663 m against 0.601, and 1.126 against 1.022 |
| R7 | `frostmark`, seed 5342 | misses, now on reach: 2.975 m against 2.963, as [the six-hour storms](what-wider-regions-broke.md) do. Open share is 0.923, and was 0.946 |

**Noise or scar.** Each miss was run again without its faults, and with the ideal observer:

| case | the stakes | their twin | the observer |
|---|---|---|---|
| a plain partition, seed 15 | miss | misses | misses |
| the one miss in 40 fresh partitions | miss | misses | holds |
| campaign 12080 and 12200 | miss | holds | holds |

So neither partition's miss needs the partition, and both campaign faults leave a scar. R7's miss on reach [is traced](reach-after-a-long-storm.md).
Of six fresh six-hour storms none misses on reach, and two miss on error: 0.853 m against 0.628, and 0.585 against 0.584.

**Left to try:** pooling the receivers' velocities, which takes a fifth off the floor.

**Tests:** the expected failures of `tests/benchmarks/test_recovery_misses.py`. R5 and R7 run only with `ICESTAKE_LONG_TESTS` set.
