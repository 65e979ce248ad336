# Recovery is still missed

Entry: R3, R4, R5, R6, R7

**Found by** independent testers (models), the fault campaign and a sweep of drawn surveys. Each shows as `recovery BROKEN`, nearly always on median error.
[An ideal observer](recovery-floor.md) misses in about 2% of such surveys, so part of this is the promise's own floor.

Each miss was run again as its twin, which keeps only surges and moves, and with that observer. With `--loses-fixes` the observer goes without the fixes that no stake took.
Figures are median errors in metres: over the 10 rounds before the fault, and over rounds 35 to 60 after it.

## Mended

- Restarted dense nets, and in part wiped halves: [the mesh drifted ahead of its tie points](a-restarted-crowd-drifts.md).
- R5, the week-old survey that is half wiped twice, now holds on its seed: 0.48 and 0.49 before, 0.48 and 0.45 after. It was not run on others, or without those changes.
- Halves that slid 40 m apart, in part. While they fit together again, the pull to the anchors' images is twice as strong. On nine seeds the error after fell from 0.44 to 0.41, and the misses from four to two.
  Pulling only where the tie points disagree gave a third of that. The test's own seed still misses, by a redraw.

## Misses that need no fault

| case | the stakes | their twin | the observer | verdict |
|---|---|---|---|---|
| R3, `plain-partition` | 0.52 to 0.63 | misses | misses | the fixes' noise |
| partition 20027 | 0.43 to 0.66 | misses, 0.63 | holds, 0.47 to 0.55 | no scar. The observer rises too, by less |
| group-move 20008 | 0.34 to 0.44, and now holds narrowly | the same run | holds | not traced |
| long-waits 20015 | 0.76 to 1.05 | misses | misses | the fixes' noise: there are three in the run |
| long-waits 20016 | 0.46 to 0.87 | misses, as does a run with no surge | misses | the same |
| long-waits 20019 | 0.56 to 0.56, but not for 10 rounds running | misses, as does a run with no surge | holds | no scar. Each fix redraws the error |
| long-waits 20025 | 0.32 to 0.47 | misses, as does a run with no surge | holds | the same |

The observer follows the true motion between fixes, which flatters it where they are rare. The twins of the long waits were run before the changes above.

**Reach between rare fixes** (long-waits 20007, 20011 and 20013) misses with no fault and no surge at all. The ice may move 0.6 to 0.7 m a round, and a fix comes in every tenth.
So reach climbs from 3 to 13 m and falls back, for ever. Any 10 rounds hold the peak, and the limit is 1.25 times the mean.

No honest stake that is as sharp as it can be after a fix can pass. If reach is r then, and grows by the s that the ice may move in a round, it needs r + 10 s ≤ 1.25 (r + 5.5 s), or r ≥ 12.5 s. That is 7.4 m here.
I tried taking the heavy tail off wide regions. The peaks fell from 12.3 to 8.5 m and from 14.9 to 10.5, and the limits with them, to 7.4 and 8.1. So it was left in.

## Scars that remain

| case | the stakes | their twin | the observer | what is known |
|---|---|---|---|---|
| R6, campaign 12080 | 0.50 to 0.76 | holds | holds, 0.37 to 0.53 | Every disk is wiped at once, so all averaging is gone from every stake. The survey is an hour old again |
| R6, campaign 12200 | 0.93 to 1.33 | holds, narrowly: 1.12 | 0.89 to 0.97, and misses on coverage | All receivers are out for 38 rounds. Links agree and the mesh is still; the tracks' common error grows from 0.5 to 0.8 m |
| `clock-day`, seed 6 | misses by 2 cm in the wiped half | holds | cannot follow its clocks | The mesh rings for an hour while refills take its bytes |
| a block that slipped 10 m | 0.61 to 0.77 | misses, 0.90 | holds | The twin's ranging works, so it is the surge that does it. The images are as far off as the mesh |
| R4, a wiped crowd whose frames collide | still misses on seed 411 | | | Not traced |
| R7, `frostmark` 5342 | not run again | | | |

**Pooled velocities** were tried, and left out. Each receiver corrected its announced place by the others' velocities, weighted by distance.

| error after, and misses | 5 restarted dense nets | 5 surveys whose halves are wiped in turn |
|---|---|---|
| each receiver alone | 0.456; 1 | 0.499; 0 |
| pooled | 0.396; 1 | 0.567; 3 |

It helped the first and harmed the second, probably because it pooled the velocities as announced, which each filter has drawn towards zero. Pooling them without their priors, as `gnss/flow.py` does, is left to try.

**Tests:** the expected failures of `tests/benchmarks/test_recovery_misses.py`. R5 and R7 run only with `ICESTAKE_LONG_TESTS` set.
