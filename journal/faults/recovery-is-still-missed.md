# Recovery is still missed

Entry: R3, R4, R5, R6, R7

**Found by** independent testers (models), the fault campaign and a sweep of drawn surveys. Each shows as `recovery BROKEN`, nearly always on median error.
[An ideal observer](../checking/recovery-floor.md) misses in about 2% of such surveys, so part of this is the promise's own floor.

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
| R4, a wiped crowd whose frames collide | still misses on seed 411 | | | [The hush for its refills](../radio/a-second-roll-call.md) outlasts the 50 rounds |
| R7, `frostmark` 5342 | not run again | | | |

**Pooled velocities** were tried, and left out. Each receiver corrected its announced place by the others' velocities, weighted by distance.

| error after, and misses | 5 restarted dense nets | 5 surveys whose halves are wiped in turn |
|---|---|---|
| each receiver alone | 0.456; 1 | 0.499; 0 |
| pooled | 0.396; 1 | 0.567; 3 |

It helped the first and harmed the second, probably because it pooled the velocities as announced, which each filter has drawn towards zero. Pooling them without their priors, as `gnss/flow.py` does, is left to try.

## On 300 fresh seeds

`benchmarks.campaign --seeds 42001-42300` at commit `ea262fb`: 15 surveys miss, all on median error, and 6 of the 300 twins. One breaks [`honest`](../localization/a-mirror-behind-unranged-stakes.md), and none any other promise.
The scar of 387 episodes has a mean of 0.004 m and a deviation of 0.051, from −0.15 to +0.20 m (seed 42018, which recovers).

| misses | seeds, each with its scar in cm | verdict |
|---|---|---|
| the twin and the observer miss too | 42190 (+2), 42288 (−5) | noise |
| the observer misses too | 42074 (+5) | noise |
| it ends better than its twin, which holds | 42195 (−4) | no scar |
| both hold | 42049 (+2), 42185 (+2), 42164 (+3), 42073 (+4), 42069 (+5), 42112 (+5), 42179 (+6), 42266 (+6), 42265 (+7), 42238 (+8), 42293 (+10) | not traced, and not shown to be noise |

Those 11 scars are within two deviations of the mean, so they may be redraws of the error. But faults do more than double the rate of misses. With `--loses-fixes` the observer misses the same three.

Of 100 seeds that draw all that the contract allows (142001-142100, run without twins), 12 miss, and none breaks another promise. These misses are not classified.
In 2 of the 26 that have a handheld, `check` calls it unsafe (142034, 142060). It showed 11 and 5 stake-rounds as clear that were not usable, and only 3 of those were just after a restart.
All but one of the others had a reach of 5 to 14 m and an error under 1.3 m. [The handhelds' entry](../handhelds/handhelds-after-restarts.md#stakes-that-widen-with-no-restart) traces them.

**A wrong guess.** Among the first 63 seeds (41001 and 141001 on), several of the worst scars followed a restart of every stake. Such a survey has no first hour's head start: beliefs flow from about round 22 after it, and
tie points reach everyone by round 40. I tried three changes on 10 surveys of 200 stakes that start so, and kept none.

| median error (m) in rounds | 30 to 39 | 40 to 49 | 50 to 59 |
|---|---|---|---|
| as it is | 0.595 | 0.533 | 0.490 |
| beliefs go ahead of anchor records after 4 rounds, not 15 | 0.606 | 0.550 | 0.500 |
| first tie points are announced sooner, and go ahead | 0.566 | 0.525 | 0.497 |
| repeats rank twice as far behind | 0.563 | 0.525 | 0.495 |

The 300 seeds then showed no such scar: −0.009 ± 0.009 m after 39 restarts of every stake, −0.001 ± 0.011 m after 20 wipes of all, and +0.005 ± 0.003 m after the other episodes.
I also suspected that the mesh worsens once it settles, as it does on 12080 and 12200. Over nine calm surveys its part of the error was 0.42 m in rounds 50 to 59, and 0.42 m in rounds 160 to 169.

Of 38 fresh `long-waits` surveys (41001-41040, two of which did not finish in time), 7 miss: 5 on reach and 2 on error. All 7 twins miss in the same way.

**Tests:** the expected failures of `tests/benchmarks/test_recovery_misses.py`. R5 and R7 run only with `ICESTAKE_LONG_TESTS` set.
