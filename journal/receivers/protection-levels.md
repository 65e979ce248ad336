# A wrong receiver among three or four

## Problem

With three or four receivers, one that is 4 to 12 m off from its first fix broke `honest` in 25 of 200 layouts (`python -m benchmarks.receivers --subtle 3,4`,
seeds 1000-1099 and 1200-1299; all runs here are cut to 49 rounds). Seeds 1405 and 1407 make it 27. I saved what every stake knew in every round, and tried widenings offline on those runs and on 60 sound ones.

To tell a wrong answer from an error that fits, the benchmark prints the *central odds*: a central solve of every range and the other first fixes predicts the wrong fix, and the figure is the
likelihood ratio of "off by some metres" to "sound". In 11 of the 25 breaches that recurred on the later code it is under 100. The other 14 reach 10³⁰, and have no excuse.

## Wrong guess: tie points

I expected fix minus tie point to be a far sharper test than baselines. I gave every stake a posterior over which anchor is wrong, from those residuals with a free turn, and widened by the solution separation.

| on 112 layouts | break `honest` | open share of sound surveys, 3 and 4 receivers |
| --- | --- | --- |
| as it was | 11 | 0.70, 0.83 |
| prior odds 0.1 | 8 | 0.66, 0.82 |
| the widest that I tried | 8 | 0.62, 0.77 |

The mesh is seated on the fixes, and gives up their error slowly. In seed 1037 the fault lengthens one side by 6.0 m. The tie points have 5.5 m of that in round 20, and 3.2 m in round 47.
So the residuals' χ² was under 1 in the very rounds that broke, and before round 10 it is exactly 0. It never ran in a stake.

## Three causes

| cause | seen as | now |
| --- | --- | --- |
| A verdict comes after the first regions | breaches in rounds 5 to 10, with four receivers | an unchecked fix has 5 m of doubt among four, as among three |
| A doubt only moved the kriging's weights | doubts of 6 to 15 m were flooded, yet the mesh kept the turn and the dent, and its residuals were zero | `kriging._kept` widens for both |
| A weak test gave no doubt | the baselines place a far receiver to 4 m or worse, so its error hides, and "not shown wrong" passed for "sound" | `integrity.protection_m2` floods the error that is still credible |

All three apply only where a stake knows four receivers or fewer. With `_kept` among six, a first fix 780 m off cost 0.023 of the open share, against a limit of 0.02.

## What it costs

Whole runs, on the 27 layouts and on 10 sound ones each of three and four receivers (seeds 1100-1119). Cells give the open share, and the usable share in the last 10 rounds.

| prior odds of a subtle error, among three and four | break, of 13 and 14 | sound, three | sound, four |
| --- | --- | --- | --- |
| none of this | 12, 13 | 0.745, 0.950 | 0.836, 0.987 |
| 0.3, 0.3 | 3, 0 | 0.465, 0.653 | 0.599, 0.812 |
| 0.1, 0.1 | 7, 0 | 0.637, 0.857 | 0.668, 0.867 |
| **0.1, 0.03** | 7, 3 | 0.648, 0.866 | 0.723, 0.945 |

A bench test showed one more fault, after these runs. A GPS stake with a doubt over 1 m does not check its weak tie, so the protection level had switched that check off. It now goes by the doubt that has evidence, as does that stake's own region. The same ten layouts break.
I did not measure the three parts apart. Offline, the protection level alone left 15 of the 27, and no setting ended them all: at 7 left, sound surveys with three receivers had an open share of 0.45.

On fresh seeds 3000-3099, 5 of 100 break, and four of those have central odds of 10 or less. The faulty surveys end 16% usable with three receivers, where nobody can be outvoted, and 79% with four.
Larger surveys pay too, while their stakes have heard of only three or four receivers: two or three rounds of the cold start on `frostmark` at 1,000 stakes (two seeds).
So where the survey's box has a radius over 3 km, the protection level waits 20 rounds and four unchecked fixes have no doubt. That gives those rounds back. I have not measured a wrong receiver there.

**Still wrong.** Four layouts break although a central solve could tell. Fresh seed 3003 (3,000, four receivers) falls to 38% coverage, and I have not traced it.
Seed 1034 (10²¹) breaks in rounds 7 and 8, on a first verdict from poor baselines. Seed 1405 (10⁴) breaks in one round, just under 90%.
Seed 1072 (10⁴) breaks throughout, with nearly every stake already closed: its baselines show 2 m of an error of 11 m. The cure is sharper baselines, or a mesh that forgets its seat sooner.

## A second attempt

Of seeds 3000-3299, 14 break. I ran 11 of those with 61 other faulty layouts, and 40 sound ones, for 40 rounds each. None of these is in the product.

| | break, of 72 | sound: open share, usable at the end |
| --- | --- | --- |
| as it is | 11 | 0.663, 0.879 |
| a GPS stake's own region takes its protection level too | 10 | 0.662, 0.878 |
| a second test, against the tie points, from round 20 | 11 | 0.663, 0.878 |
| three times the doubt, in full from a likelihood ratio of 0.6, and falling with its square | 6 | 0.617, 0.844 |
| the same from a ratio of 1, and falling with its cube | 12 | 0.699, 0.915 |
| without the keener misfit of few receivers | 13 | 0.671, 0.888 |
| without the shared road | 11 | 0.676, 0.892 |
| offline: regions also hold each doubt as a rigid fit would spread it | 7 for 10 | 0.05 less |

They lie on one line: each breach fewer costs sound surveys about 0.008. In seeds 3036, 3038, 3050 and 3089 the baselines' log-ratio for "wrong" is −1.1 to −2.1, and a tenth of sound receivers have over −1.4.
So a region that held those would have to close the ground round every tenth sound receiver. The first change would also close a GPS stake that hangs on one link.

**Seed 3003, traced.** The fix is 9 m off, across the line of the other three, so it passes for a turn of 12 mrad. Only one length shows it, by 3.7 m, and that baseline is itself 0.9 m off the same way.
The tie points do show it, at a log-ratio of 6 by round 30 and 13 by round 60, where 98% of sound receivers stay under −0.7. But the breach begins in round 9, when the mesh still has the shape of its seat.
Only a sharper figure in the first ten rounds would end it.

**A sound receiver at the end of a strip.** In `traverses` with 300 stakes (seed 1) a new receiver was 1 to 4% likely to be wrong by over 100 m, in the other hand. That mean square, 19 m, switched its fix off,
and nothing corrected a bend of 35 mrad: 81% coverage while the survey was planted. Capping errors that are not credible gave 88%, and I left it out. Images should hold the place that a doubted fix would give, as the mesh does.
