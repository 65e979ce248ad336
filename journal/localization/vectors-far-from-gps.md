# Vectors far from GPS, and the width that no stake knows

## Problem

With 6 random receivers in 2,000 stakes, half of the layouts did not map in 60 rounds. I had written that the central solve is near the limit there too.
That was true of one fix and one reading. [An ideal observer](../checking/recovery-floor.md) with the same stream of fixes passes 100 layouts of 100, so the gap is ours.

Where the central standard deviation was 0.93 m, ours at round 60 was 1.95 m, with a true error of 1.49 m. The mesh cannot mend that in time: a free end of
1,500 m by 800 m swings back in a quarter period of about 120 rounds. Only the vectors travel fast enough.

## A model that is quick to try

Twelve real runs hold only a handful of far ends, too few to choose by. So I built the real patches and maps offline, passed the vectors through the real
kernels until they settled, and followed them by 32 steps of a linear mesh and the real kriging. It mapped 59 of 120 layouts, where the real stakes map about half.
The tables give the mean error, the claimed standard deviation and z² along the long axis, for stakes that the central solve places to 1 to 3 m.
A z² of 1 is exact, and more is false confidence.

## Lengths can correct headings

A heading gathers error at every hop. A length gathers it slowly. If all parents have one heading wrong, those on the left seem further from the GPS stake than
those on the right, so a regression of length on sideways offset gives the error. This is what makes a wide beam stiff, and it costs no bytes.

| 120 random layouts | image error (m) | error after the mesh (m) |
| --- | --- | --- |
| lengths and headings averaged apart, as it was | 3.75 | 2.82 |
| lengths first turned to the mean heading | 3.13 | 2.51 |
| and the heading corrected | 2.97 | 2.36 |
| central solve | | 1.39 |

The gain is flat from half the regression's correction to nearly all of it. Clipping the correction, or weighing parents by their alignment, changed nothing.

## The variances were wrong both ways

The claims were now far too wide (z² of 0.36), and I meant to shrink them by a constant. Ribbons, which no built-in layout has, stopped that.

| z², and layouts with over 5% of stakes beyond 4 standard deviations | wide valley (120) | ribbon of 450 m (96) | ribbon of 250 m (96) | traverses (60) |
| --- | --- | --- | --- | --- |
| as it was | 0.63, 0 | 0.98, 0 | **1.89, 5** | **2.42, 9** |
| headings corrected, sideways variance × 0.3 | 0.49, 0 | 1.77, 7 | 3.00, 15 | |
| headings corrected, variance by edges (kept) | 0.51, 0 | 0.74, 0 | 0.89, 1 | 1.51, 2 |

So the old model was already too confident in a narrow valley. What decides the error is the survey's width. I sketched carrying the clearance on each side with
the vector, but a road's direction is too noisy for that. No new field is needed: a stake sees from its patch whether it is at an edge, and 10%, 19%, 33% and 53%
of stakes are in the four layouts above. An edge hop now adds 14 times the turn of an inner one. In the wide valley the claim fell from 4.5 m to 3.4 m.

The factors came from a search on a proper scoring rule over 104 of these layouts, rounded towards simpler values. The rows above use all of them.

**A wrong simplification.** The search also said that a strip's extra bend could go. I tried a strip 70 m wide hanging off a sheet only because a ridge test had failed
for another reason. Without the bend, 14 of 120 such layouts were too confident, against 4 before. With it, 1 is.
A strip's stakes count as half an edge. I cut that to 0.3 when one ridge's lobes passed their limit, and [that was the wrong mend](defence-against-mirrors.md#a-strips-lobes).

## The real stakes gained nothing at first

Their images were much worse than the settled ones: 4.6 m against 3.1 m on the same patches. A stake sends its vector when the first parent is heard, and never
again for a change that is small beside its variance. Then the mesh starts from that first image.

| 12 random layouts, round 60 | error / claim, central 0.75 to 1.1 m | the same, over 1.1 m | usable |
| --- | --- | --- | --- |
| as it was | 1.45 / 1.73 | 3.42 / 4.86 | 83.3% |
| the two changes above | 1.46 / 1.50 | 3.68 / 3.71 | 85.1% |
| and repeats carry the newest vector | 1.47 / 1.47 | 3.55 / 3.75 | 85.4% |
| and each change of the image is added to the mesh | 1.65 / 1.75 | 3.79 / 4.34 | 79.3% |
| instead, a vector with few parents gets more variance | 1.45 / 1.75 | 3.31 / 5.26 | 80.6% |
| instead, every new mode stays tied to its image for 15 rounds | 1.34 / 1.58 | 2.70 / 3.90 | 83.4% |
| instead, only a mode that is too wide to be usable does (kept) | 1.32 / 1.55 | 2.74 / 3.88 | 83.9% |

The third row opens more ground, but by claiming less without being more right. I kept the last, and raised its threshold from 1.5 m to 1.8 m.

| real stakes, 600 of them for 60 rounds, before / after | runs | median error (m) | open share | worst coverage |
| --- | --- | --- | --- | --- |
| plain | 10 | 0.57 / 0.57 | 0.879 / 0.880 | 98.3% / 98.5% |
| GPS bunched | 10 | 1.33 / 1.03 | 0.460 / 0.471 | 99.5% / 99.2% |
| 8 neighbours | 10 | 0.84 / 0.81 | 0.692 / 0.713 | 98.3% / 98.0% |
| collisions | 6 | 0.71 / 0.69 | 0.788 / 0.778 | 98.5% / 98.7% |
| ribbon of 450 m | 10 | 2.36 / 1.71 | 0.577 / 0.587 | 98.7% / 98.7% |
| ribbon of 250 m | 16 | 1.29 / 1.25 | 0.472 / 0.432 | 95.9% / 95.2% |

The narrow ribbon loses four points of open share. The real runs do not show what that buys; the 96 modelled ones do, and false confidence is the worse fault.

On 16 fresh layouts of 2,000 with 6 random receivers, the first 61 rounds' open share went from 0.657 to 0.683. The same nine mapped in time, and the median error
was 0.76 m before and 0.77 m after.

**Thin sheets needed their old variance.** With 6 neighbours, two of 50 fresh runs now sank to a coverage of 91% and 92%. A thin mesh keeps its first bend for hours, and
its inside is no firmer for being wide. With every stake there counted as at least a fifth of an edge, 16 runs that include those two had a worst coverage of 96.5%.
Their open share fell from 0.465 to 0.425, and as many stakes ended usable.

**It cost 20% more CPU on `frostmark`**, of which a profile put about two thirds on the repeats: every vector was packed again whenever it was derived, and every repeat then
made its hearers derive theirs. Only a vector's first 13 rounds need that, so it now stops there. In the same profile, that took the extra from 20% to 11%.

## What this does not do

It does not map every layout with 6 random receivers. In the model 72 of 120 map in time, and exact variances would make that about 76. Only 200 steps of the mesh
give 103. Kriging with real 2 × 2 weights and a free turn took 1% off the error on random layouts and 5% on bunched ones; I did not build it.

Twelve receivers are not always enough either. Two of four fresh random layouts missed with 12, and three of four with 6. Release 0.3.0 misses the same five, with 2 to 4 points
fewer stakes usable at the end. Those four were unlucky: of 24 more random layouts with 12 receivers, all mapped within 51 rounds, with a median error of at most 0.73 m. With 20, all of 24
mapped within 21. [A livelier mesh](a-livelier-mesh.md) does not mend the layouts with 6.

The four sets behind those misses were `benchmarks.small` with `--gps 12` on seeds 1401 and 1421, and `--gps 6` on 1411 and 1431, at 19fcfb1. All twelve spread layouts passed. The five that missed ended with 76% to 91% usable.
The one set that I drew for each count on release 0.5.0 passed whole. With 6 receivers that happens about one time in four, and nothing in that release made it likelier.

## The timings behind the 20%

`frostmark` in the sim on 32 cores, alternating the two commits.

| seed 1301, three times | 0.3.0 (`d726143`) | `120ae0f` |
| --- | --- | --- |
| CPU a stake-round (µs) | 559 / 538 / 512 | 647 / 644 / 648 |
| bytes a stake an hour | 5,776 | 5,810 |
| open share; all promises held | 0.955 | 0.956 |
| rounds to map / to reopen | 11 / 8 | 11 / 8 |
| error / reach over the central bound | 1.19 / 2.03 | 1.19 / 2.01 |

Most of that CPU is won back since. On 2,000 stakes with a cluster and the same storm (seed 1302, 16 workers), 0.3.0 took 703 / 669 / 699 µs, and `1bc20a9` 731 / 713 / 716.
