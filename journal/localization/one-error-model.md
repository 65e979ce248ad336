# One error model in place of 28 rules

## Problem

Release 0.6.0 widened a region by 28 rules, each added for one seed. It still broke `honest` when ranges stopped (coverage 25%), with one
receiver left on turning ice (7%), after an unseen surge (55%), and on a radio with long ranges. One rule also fitted regions to 4.99 m.

## Method

I took out the fit, ran 103 surveys of 100 to 5,000 stakes, and saved each stake's particles, links, anchors and true error. Variances were fitted offline by
Student-t likelihood. Likelihood hardly sees a district that is wrong in one run of 30, so candidates were also compared at an equal usable share,
by the worst share uncovered. Seeds 1 to 125 chose; the results are for seeds from 201. The sparse set includes seeds 438 and 854, known to be bad.

## What predicts the error

| added to particles, links' misfit and the anchors' unseen variance | gain in log-likelihood a stake |
| --- | --- |
| the anchors' χ², as a variance factor | **0.011** |
| how far the stake moves if one anchor is dropped | 0.007 |
| the miss at the anchors that it leans on | 0.006 |
| its distance from its image | 0.002 |
| how far it has lately moved; a constant floor | 0.000 |

I had expected a stake that is still moving to be the one that is wrong. It is not: the bad districts have settled. The kriging's own variance,
which had weight 0.6, fits at 0.1, and went.

| 28 sparse runs, 45% of stakes usable | uncovered | three worst runs |
| --- | --- | --- |
| none | 1.03% | 20, 15, 13% |
| the old rule for a falling variance | 1.41% | 32, 21, 11% |
| the anchors' χ² | 0.88% | 19, 11, 8% |
| and a twentieth of the image's variance | 0.77% | 15, 13, 8% |
| or instead, the miss at loose ties | 0.58% | 12, 5, 4% |

All three are in. With them the median, 95% and 99% distances are 1.0 to 1.2, 2.3 to 2.7 and 3.0 to 3.5 deviations on sparse, strip, small, large and
one-ended surveys alike; a normal error has 1.18, 2.45 and 3.03. Before, the 99% ran from 3.0 to 4.6.

**Dropped:** a variance for leaning on a tie that no other anchor checks. It cost 0.03 of the sparse open share, did not save the seed that prompted it, and closed
ground on a radio of 900 bytes an hour. Moving the point towards the image takes 1 to 5% off the error; I did not build it.

## Links

Each account of which links are faulty gives a place and a posterior (`bp/solution_separation.py`). On saved links it left 1 misleading stake-round of 19, where four old rules left none, and 28 to 34 usable
ones over 8 m off against 25 (114 with nothing). The one was a rival layout that only the patch, which sees two hops, can find. So that rule stays.

My first version blamed at most one link in a suspect's place, and so was sure of a stake with three agreeing links and one 12 m long. Two NLOS paths instead of one are
only about a hundred times less likely. Accounts now clear a suspect and blame two, and the region holds any such rival above 1 in 10,000.

This doubt is not carried by the particles, as I had planned. A link's noise must be the same at both ends, or it drives the mesh, and the two ends' posteriors differ.
Peers see it as the stake's width. The particles still carry the hidden paths that the number of links allows.

**Faulty radios.** On 250 stakes, eight radios 2 to 40 m long broke no promise in 10 runs, and 46 of the 80 were named, with no false alarm. One radio 8 or 15 m short broke none in 13.
A stake that suspects its radio now tells its peers of a width at which its links stop pulling: with eight radios 3 m short, that took the usable share from 0.37 to 0.82.
Eight radios 8 m short from the start still broke `honest` in 5 runs of 7. The patches believe short links and drop the sound ones, so the cure would be a radio's error as a hypothesis there.

## Process noise

| tried, on `return-after-surge` (17 m unseen) | worst coverage |
| --- | --- |
| 0.6.0: a margin of at most 3 m | 55% |
| the whole possible slip, fading by 22% a round | 66% |
| and held for up to 45 rounds by the largest jump of a range that any cut-off stake reports | 100% |

The block's inner stakes see nothing wrong for ten rounds, so they must be told. Holding every slip for 45 rounds would need no byte, but would close the ground after each harmless
burial. Putting the slip in the particles is neater, but they would then mend as slowly as a real slip, which takes 50 to 70 rounds. I tried neither.

A test of my own found two more holes. Stakes with fresh links behind a band without ranges fell to 50% coverage on their return, so a slip now also grows without news of anchors.
And a velocity at 1.5 deviations was often noise, which let a surge out of a silent region (coverage 90%). It now takes 3.

## Slack

Offline; each cell is the open share, and the worst runs' largest share uncovered.

| region | 5,000 stakes (2 runs) | small (50) | six neighbours (28) |
| --- | --- | --- | --- |
| 3.2σ | 0.809; 7% | 0.869; 20, 19, 19% | 0.458; 16, 10, 7% |
| 3.8σ | 0.800; 3% | 0.869; 11, 6, 5% | 0.322; 10, 3, 2% |
| 4.6σ | 0.759; 1% | 0.855; 3, 3, 1% | 0.169; 5, 2, 1% |
| 3σ + 1 m | 0.806; 1% | 0.871; 2, 2, 1% | 0.334; 14, 5, 4% |
| **3.2σ and 2 m in quadrature** | 0.815; 2% | 0.875; 3, 2, 1% | 0.393; 15, 6, 5% |

Small dense surveys fail by one or two bad first fixes, not by a share of σ, so a bias beats any radius. It also rules out a reach of 1.7 times the central bound. That needs about 3.2σ and
no bias, which leaves 1.7% of a large survey uncovered and lowers its open share. Each group of 30 could then void a run.

With six neighbours, an open share of 0.70 cannot be had honestly from this estimator. On 25 fresh runs, scaling the region gave 0.54 with two breaches, 0.45 and 0.37 with one, and 0.28 with none.
Fewer degrees of freedom for a wide error gave 0.33 with none, and I took that. The stakes did not claim twice their error: their median is right, and the tail is heavy. Each breach that I traced
has a GPS stake on one or two links at a corner, and an NLOS path that bent the first mesh to suit it. Seed 29 still breaks `honest`, at 85%, and 0.6.0 had been tuned to hold it.
With all receivers at one end the variances are right too (median 1.06), so no honest radius reaches 0.80 there.

## The 28 rules

The last column is from 1.8 million saved stake-rounds, mostly sparse: 4 were misleading, and 79 usable but over 8 m off. Figures marked † are from [a second ablation](#a-second-ablation).

| # | rule | now | without it |
| --- | --- | --- | --- |
| 1 | hidden NLOS paths | stays, in the particles | † worst coverage of traverses 96% for 100%, and 0.058 more open share where sparse |
| 2, 3 | unchecked link; dissenting link | accounts of the links | with 5 and 15: 29 misleading, 109 over 8 m |
| 4 | outvoted link | the same, and `bp/flip.py` | its test passes on those |
| 5 | rival layouts | gone: [accounts that clear every suspect](#faults-in-the-accounts) | † 3 more uncovered in 3 million stake-rounds |
| 15 | unvouched mode | stays | with 5, 7 misleading. † No change in calm runs; a stake whose image jumps 50 m would be usable at once |
| 6 | doubted tie | stays, on the links' own log-odds | † 0.028 less open share where sparse |
| 7, 10 | move denied to an anchor; unexplained slope | stay, with the miss at loose ties | all three: 82 misleading, 388 over 8 m |
| 8 | gossiped misfit | the links' part of the variance factor, which may now be under 1 | |
| 9 | disagreement with the image | stays | 83 more uncovered; a 9 m wrong image would go unshown |
| 11, 12 | misfit of anchors, patches and poses | stay: they size images, which have no particles in the mesh | † no change of coverage; 11 costs 0.01 to 0.02 of open share on thin ground |
| 13 | hinged piece, times 4 | stays | 36 more uncovered, of 5,653 that it touches |
| 14 | variance still falling | the anchors' χ² and the image's variance | it did worse than nothing, above |
| 16 | tail of a wide belief | degrees of freedom, with no threshold | at an equal open share, a worst coverage of 0.87 for 0.90 |
| 17 | small survey | the bias | above |
| 18 | new twin lobes | gone: unchecked baselines now publish a disc | |
| 19 | radius fitted to 4.99 m | gone | six neighbours fell from about 0.50 to 0.27 |
| 20 | shear that the mesh has not followed | stays, beside the unseen turn | † nothing, up to surges of 56 m a day and a season of shear |
| 21 | strain after silence | the slip | above |
| 22, 23 | old fixes; carried fix | the margin is gone; a silent anchor's fix loosens instead | |
| 24 | blend of three variances | the kriging's part is gone | under 0.001 of likelihood |
| 25 | very short links | stays | 20 more usable and uncovered; it matters in crowds |
| 26-28 | sag, hop noise, bend of a strip | stay: they size baselines | † 27: worst coverage of traverses 93% for 99%. 26 and 28: no change on these grounds; the kink of [a long strip](mirror-log-odds.md#the-strip-in-200-2e80d5d) needs 28 |

So 12 went or were merged, and the rest are the terms of the model or belong to the images.

### A second ablation

Each rule was switched off alone in whole runs: 10 dense surveys of 150 to 260 stakes, 8 sparse ones of 250 (6.5 neighbours), 3 of `ridge-small` and 3 of `traverses` with 300 stakes.
Cells give the open share and the worst coverage. No run broke `honest` or had a misleading stake.

| without | dense | sparse | ridge | traverses |
| --- | --- | --- | --- | --- |
| nothing | 0.854, 99% | 0.692, 98% | 0.687, 100% | 0.301, 99% |
| 1, hidden paths | 0.862, 99% | 0.750, 97% | 0.689, 100% | 0.297, 96% |
| 6, checked ties | 0.854, 99% | 0.664, 98% | 0.692, 100% | 0.298, 99% |
| 10, unexplained slope; 20, shear | the same | the same | the same | the same |
| 11, misfit of anchors and patches | 0.854, 99% | 0.702, 98% | 0.687, 100% | 0.324, 99% |
| 12, scatter of poses | the same | the same | 0.692, 100% | the same |
| 15, unvouched mode | 0.855, 99% | 0.693, 98% | 0.689, 100% | 0.298, 99% |
| 26, sag | the same | 0.691, 98% | 0.688, 100% | 0.300, 99% |
| 27, hop noise | 0.864, 99% | 0.734, 98% | 0.696, 99% | 0.337, 93% |
| 28, bend of a strip | 0.858, 99% | 0.693, 98% | 0.689, 100% | 0.302, 99% |
| flips by missing links | 0.859, 99% | 0.623, 98% | 0.687, 100% | 0.096, 100% |
| the gap in aligning patches | the same | the same | the same | the same |

Twenty-four runs cannot show what a rule does once in 300. So terms of the variance were also taken out offline, from 3 million stake-rounds of 500 runs, with faults, surges and seasons among them.

| without | stake-rounds uncovered: six neighbours (40 runs) | all receivers at one end (8) | dense (184) | open share gained, six neighbours |
| --- | --- | --- | --- | --- |
| nothing | 1,075 | 80 | 81 | |
| the miss at loose ties | 1,582 | 85 | 85 | 0.050 |
| 7, the move denied to an anchor | 1,097 | 91 | 82 | 0.002 |
| 13, hinged piece | 1,344 | | | 0 |
| 5, 10 or 20 | 1,075 | 80 | 81 | 0 |

Only 5 went, since the accounts now do its work. Rules 10 and 20 cost nothing, and nothing else answers a mesh that is sheared by 1% (`test_a_mesh_that_is_out_of_shape_is_still_widened`).

## Faults in the accounts

Each was found by replaying one stake's links through `link_faults`. The surveys have 120 to 400 stakes.

| seen | cause | now |
| --- | --- | --- |
| Campaign seed 6272, before any fault: one stake 10 m off and usable for 63 rounds | Two of its six links were 8 m long and agreed. So did a GPS stake on two links, which had only followed it. No account cleared both of the sound links | A rival may clear every suspect, and a peer on two links is no witness |
| Radios that turn 20 m short: two stakes misleading at once | The accounts were measured from the place before the step, and the region drawn 11 m away, after it | Both are after it |
| A radio 8 m long was not found, and its variance was 40,000 m² | Least squares on three links that fit nowhere had not settled. Freeing one more link then "explained" more misfit than there was, by 400 nats | Such an account is impossible, and no link explains more than there is |
| The same stake, with GPS: misleading for 15 rounds | It dropped its links' doubt because its fix makes up for them. But it had no tie point out, so nothing did | Its region holds its fix, if the links could have carried it so far |
| A radio 11 m long: misleading for two rounds | Four links not yet read again outvoted ten that had jumped alike | Up to half may be out of the radio's account |
| A radio 38 m long, at an edge: 42 m off and usable | A normal prior of 8 m ruled it out | A second of 40 m, where links miss. Four rounds are left, with an NLOS path and a follower on its wrong side as well |
| A radio 8 m long at a neck: 87% covered, 40% open | Its stake knew, but patches tested only for radios that read short, and bent | They test for both: 100% and 75% |

My first form of the fourth put the doubt in the GPS stake's variance. That goes on air, so its peers heeded it less than it heeded them, and `narrow-mesh-wrong-side` was driven round.

| runs that break `honest`; open share | before | first two rows | all |
| --- | --- | --- | --- |
| eight radios of 250 read 20 m short, half the runs from round 30 (32 runs) | 3; 0.843 | 2; 0.845 | 0; 0.847 |
| one radio 3 to 40 m long or short, mostly on or beside a GPS stake (200 runs; the last column is fresh seeds) | not run | 1; 0.910 | 0; 0.912 |
| six neighbours, no fault (12 runs) | 0; 0.374 | 0; 0.369 | 0; 0.376 |
| 15% of links NLOS (6 runs) | not run | 0; 0.923 | 0; 0.920 |

The last column also has the next section's slack. Two cases are left, each for one stake and within the promise. A stake on four links, one of them to a radio that reads 20 m short, took its reflection 51 m away for three rounds.
Accounts start from the stake's own side, and `bp/flip.py` looks no further than 27 m.
And in campaign seed 7916 a radio came right with exactly half its links read again, so that no account fitted, and the least bad one was believed for two rounds.

## A district that shares one turn

Campaign seed 6113 has all five receivers at one end. A third of the survey was 7 to 14 m off together, at 3.3 deviations, and fell to 88% coverage. No evidence showed it.
The slack was least just there: the bias makes a narrow region 4.4 deviations wide, and left these 3.3, although their spread is one number estimated from 16 particles.

| offline; degrees of freedom | uncovered at worst, seed 6113 | open share: campaign, six neighbours |
| --- | --- | --- |
| as they were, halved at a mean variance of (4σₗ)² | 11.3% | 0.970, 0.396 |
| capped by the 16 particles | not run | 0.006 and 0.128 less |
| halved at a long axis of 4σₗ, by its square | 8.7% | 0.969, 0.390 |
| **at 3.6σₗ, by its fourth power** | 4.7% | 0.969, 0.399 |

So wide errors get more slack and narrow ones a little less. I chose 3.6 to leave the open share as it was. Whole runs give seed 6113 a worst coverage of 95%.

The same turn at narrow widths is still the nearest miss. In seed 7994 six receivers stand nearly in a line, and a tenth of the stakes are 3.5 to 4.3 m off in rounds 6 to 10, just outside their regions.
Strips have it too: `traverses` with 300 stakes broke `honest` in 2 runs of 49. In seed 18 the links fit better than predicted, so the variance factor was 0.7 where hidden paths had bent a leg by 6 m.
Six-neighbour seed 29 is [not mended](what-closes-hard-ground.md#two-wrong-answers) either, at 89%. Its errors are 5 to 7 deviations, which no slack that leaves the ground open would hold.

## Fresh campaign seeds

| code | seeds | breaches of `honest` |
| --- | --- | --- |
| before the changes to the accounts | 7301-7600 | 1: seed 7383, on a moved stake's old links |
| with the first two | 7601-7700 | 1: seed 7674, 85% on the anchors' images after a restart of all; it now holds |
| with them all, on three builds | 7701-8000 | 0 |
| with the faster mesh and the smaller regions | 8401-8700 | 2: seeds 8410 and 8452, 86% in rounds 7 to 13 |

The last two are a shared turn in the cold start, and had 91 to 93% with the former regions. The first tie points are the fixes themselves, so the anchors' χ² is zero, and it shrinks the variance by a quarter just then.
Counting no loose tie as a degree of freedom gives them 94% and 96%. It costs the campaign 0.14 of a round, and `frostmark` at 3,000 stakes 0.7 (two seeds).

## Result

On fresh seeds, at 5c4c601, which also has the new readings and mirrors.

| | runs | breaches of `honest` | worst coverage | open share | target |
| --- | --- | --- | --- | --- | --- |
| `hard_ground six-neighbours`, seeds 301-348 | 48 | 0 | 97.3% | 0.35 | 0.70, **missed** |
| `hard_ground one-end`, 301-308 | 8 | 0 | 99.3% | 0.44 | 0.80, **missed** |
| `hard_ground frostmark` at 3,000 stakes, 301-305 | 5 | 0 | 98.3% | 0.91; mapped in 14 rounds; reach 2.05 times the bound | 10 rounds and 1.7, **missed** |
| campaign seeds from 5001 to 5059 that spoil or stop ranges | 23 | 0 | 97.2% | 0.89 | |
| `refills collisions`, 501-516 | 48 | 0 | 95.5% | 0.14 | |

Sixteen more sparse runs held too, the worst at 93.8%. The crowds' open share was 0.26 to 0.41 on six runs with this model before the readings changed, and 0.35 in 0.6.0; I have not traced the fall.
Weighing a stake's links takes 3 to 4 µs a wake.

## The model as built

The error is Student-t, with ν degrees of freedom and the scale matrix

    C = f·P + A + L + Q

| term | is | from |
| --- | --- | --- |
| P | the particles' covariance, made rounder, with a little of the image's | `bp/error_model.py` |
| f | the variance factor: 0.2 + 0.7 × the misfit of nearby links + 0.35 × the anchors' χ² per degree of freedom | the same |
| A | what anchors show beyond the particles: a slope in their residuals, a miss at a loose tie, an image that disagrees | `gnss/kriging.py` |
| L | the spread between accounts of which links are NLOS or wild, and whether the stake's own radio adds to them all | `bp/solution_separation.py` |
| Q | process noise: what the ice may have done since links and fixes were last read | `bp/process_noise.py` |

**L.** Each account has a place and a posterior probability. One above 1 in 10,000 is credible. A miss that the other links cannot
outvote widens the region over the rival place, and twice the region holds every credible place. A stake whose radio is
faulty at 99% for five rounds raises a `ranging` alarm about itself, and its links stop pulling its peers. Links can clear such doubt, but losing them cannot.

**Q.** With the speed bound V, a stake slips by V·t / 2.5, where t is how long its second-newest link, or all news of anchors, is overdue.
Links are overdue once V could have moved it 0.8 m. When ranges return, the slip fades in 45 rounds, or much sooner if no stake that was cut off saw a range
jump. No range shows a turn, so the mesh may turn by V·t / 500 m while any anchor is silent. A silent anchor's fix loosens at 0.45 V.

Each semi-axis of the region is ρσ, where σ² is an eigenvalue of C, or β + 1.5σ₁ if [that is longer](what-a-region-must-hold.md#the-shape-of-the-slack):

    ρ² = ν (0.015^(−2/ν) − 1)        ν = 12 min(d/2 − 1, 3.4) / (1 + (σ₁ / 3.6σₗ)⁴), at least 5

Here d is the mean number of links nearby, or the stake's own if that is less, σ₁ the long axis's deviation, and σₗ a link's deviation. So ρ is 3.0 for a narrow error, and 4.7 for a wide one.
The bias β is 1.0 m in a very large survey and 1.8 m in a small one, on the default hardware. An exact 95% ellipse has ρ = 2.45, but neighbours share
their error and would leave such ellipses together. Twin lobes have ρ = 4.5. Nothing here knows the reach at which teams can use a region.

The velocity blends the anchors' with a line through the stake's own positions, and is zero until it is significant. The growth
covers a halt, or a surge to V along the flow. The last region is carried forward, and `age_s` counts, in a wake that brings nothing,
from 18 rounds after the last news of any anchor, and while every link is overdue. It is also carried for up to 3 rounds while a confirmed mode keeps coming out
as it was, unless the mode moves or its links fit differently.
