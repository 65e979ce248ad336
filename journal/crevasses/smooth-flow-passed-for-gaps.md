# Smooth flow passed for gaps

Entry: new

**Problem.** In staged seasons of 2,500 stakes, the [search for seams](ruling-out-two-metres.md) had closed 18 to 23% of the stakes by day 119, nearly all on sound ice. The target for the clear share was 0.80. **It is missed, at 0.64.**

## The first idea failed

The idea was to judge growth over the last 30 days, and to keep what was found before. But a steady gap and rough flow both grow in proportion to time, so a shorter span only raises every threshold.
In four valleys of 600 stakes it kept 87% of the usable stakes on clear ground, which would meet the target. It also left part of **29 of 43 gaps of 2 m** in fields clear, 1,700 m in all, where the whole span leaves none.

## Causes

Each figure is for one look on day 119, in two seasons of 2,500 stakes. It is the share of the stakes inside the bars of seams or of rough ice, true crevasses included. The changes add up.

| change | closed |
| --- | --- |
| before | 24.0% |
| The flow is fitted by Gauss-Newton steps. The linear form was exact only for an even strain | 23.9% |
| A link whose span of time differs from the others' counts for less, since the ice speeds up and slows | 23.1% |
| The errors of the stakes' places enter as a covariance. That replaced two constants | 20.7% |
| No growth is taken over a step in any link of a stake that seems to have moved | 18.8% |
| Stretched ice is judged smooth or not after its one best gap is taken out | 16.3% |
| Ice that is smooth does not join a field beside it | 14.2% |
| Doubt begins at 0.8 m, not 1 m | 16.1% |

My guess had been that the first would gain most. With the true places, the windows that were too rough fell only from 8% to 6%.
The largest cause was the rule for fields of gaps: any one crevasse or replanted stake in stretching ice made all windows round it uneven.

The last row gives some of the gain back. Ground that reopens also uncovers gaps of 1 m that false bars had covered by chance: 19 of 83 had a clear part, against 14 before. It is now 11.

**A wide crevasse closed 120 m to each side.** It tapers, and a line with one width leaves metres unexplained. So once a gap is surely 1.5 m wide, its links are barred and the windows round it are fitted again without them.
In a real season of 70 stakes, one look on day 50 closed 27% where it had closed 57%. Beside a gap of 6 m, one of 1.05 m is still barred.

## What else failed

| tried | result |
| --- | --- |
| Allowing for quartic flow, at a twentieth of the quadratic terms | 3 points more ground in the valley. But a gap bends the fit too, and so excused itself: 685 m of the 1 m gaps were clear, against 314 m. |
| Windows of 48 or 84 links, not 64 | 19.3% and 12.3% closed, against 13.4% at that step. With 84, more of the fields' gaps were missed. |
| Calling stretched ice smooth if no line in it could hide 0.5 m | It gained 0.6 points. |
| Leaving out a wide gap's links as far as two spacings from the window's stake | Lines that are drawn askew then barred more than was saved. |

## Results on fresh seeds

`python -m benchmarks.closed_ground`, on a staged season of 2,500 stakes (seed 5721), with the [small disc for dead stakes](a-small-disc-for-a-dead-stake.md):

| share of all stakes | day 30, before | now | day 119, before | now |
| --- | --- | --- | --- | --- |
| **clear** | 84.4% | **93.7%** | 46.4% | **64.0%** |
| dead | 2.8% | 2.8% | 9.9% | 9.9% |
| beside the dead | 9.0% | 0.1% | 12.9% | 0.2% |
| crevasses | 1.1% | 1.1% | 1.6% | 1.6% |
| steps of the 50 replanted stakes | 1.4% | 1.4% | 5.8% | 5.8% |
| seams, rough ice, lanes and spreading | 1.3% | 1.0% | 23.5% | 18.6% |

`python -m benchmarks.gaps.rough --day 119 --seed 5711 --seeds 4`:

| | before | now |
| --- | --- | --- |
| usable stakes on clear ground, sound valleys | 40% | 55% |
| the same, sound pieces of the Aletsch | 33% | 34% |
| gaps of 2 m with a clear part, valleys | not run | 0 of 87 |
| the same, the Aletsch | not run | 0 of 82 |
| gaps of 1 m with a clear part, valleys | 9 of 87, 461 m | 10 of 87, 431 m |

**The Aletsch gained nothing.** Its flow is truly rough, and the earlier doubt took back what the dead stakes gave.

In 21 fresh stories of `python -m benchmarks.gaps --tempo season`, no gap was open on the central map, and none was false. Of 323 listed intervals, 318 held. Only two of its stories with real stakes were run, of ten hours each, and no map had an open gap.

## What 0.80 would take

The dead and the true crevasses leave 0.885, and only a crew lifts the bars of replanted stakes. So seams could take 3% at most.
But round this valley's icefall the ice has gained over 2 m in each spacing, and its margins shear by tens of percent. There the errors of the places alone are near the grain of a field of 1 m gaps.
With the rule for fields switched off at the table's fourth row, one look closed 9% where it closed 21%, and 12 of 43 gaps of 2 m in fields were missed by that look, not 10. The choice is between that rule and the target, and I kept the rule.

**Tests.** `a_wide_crevasse_that_tapers` and `a_narrow_gap_beside_a_wide_one` in `tests/field/zones/test_seams.py`. The other gains are shown only by the benchmarks.
