# Six neighbours a stake

## Problem

With 6 neighbours, about 1 survey in 25 broke `honest`, and 1 in 6 ended with under 85% of the centrally placed stakes usable.
All figures are for `python -m benchmarks.realworld sparse-6 --stakes 600 --seed S`. The **hard seeds** are 30 of seeds 1 to 80, picked
for low coverage or few usable stakes: 4, 6, 9, 11, 14, 18, 21, 24, 29, 31, 33, 36, 37, 39, 41, 43, 46, 47, 49-51, 54, 56, 60, 68, 69, 71, 72, 76, 77.

## What goes wrong

| breach | seeds | cause |
| --- | --- | --- |
| a tenth of the stakes 6 to 8 m off, in rounds 60 to 110 | 6, 29, 51, 54 | A blocked path that nothing checks, often on a corner GPS stake, bends the first mesh by three standard deviations. The particles' spread then falls faster than that error, and stakes become usable too soon. |
| 100 to 200 m off around round 11 | 68 | One of the first two vectors came through a fold. The road rules out one image, and the other passes for confirmed. |
| single stakes 10 to 19 m off | 1, 6, 51 | Among four links or fewer, a long blocked path fits and an innocent link takes the blame. |

**Wrong guesses.** Folds are rare: none of 37,837 alignments in 11 surveys was mirrored. Bytes do not limit the final share: with a budget
of 30,000, 20 hard seeds ended 77% usable against 78%, and four broke `honest` against one. Nor do GPS stakes on one link: a central solve
without the GPS stakes that the mesh does not hold still makes 96% or more usable.

## Kept

- **A falling variance is not taken at its word.** In a sheet of under 7.5 links a stake, the standard deviation is multiplied by the
  variance's fall against its mean of about 20 rounds, beyond a factor of 1.2 and up to 1.7. A settled mesh pays nothing.
- **Such a sheet waits for four landmarks**, for up to 10 rounds, if it knows of that many.
- **A disputed stake is widened.** In 160 runs, stakes with at most four agreeing links and one that missed by over 1.5 m for each were 0.7% of
  the usable ones, and 5 of the 6 that were over 10 m off. A stake's own patch variance counts too, above 3 m².
- **Floods are repeated less.** A stake with few peers sends each beacon and anchor once, and leaves the repeats to others when it has heard three
  copies. That saves 7% of the bytes, and brought the open share of the hard seeds from 0.28 to 0.32.
- **A lost vector is withdrawn on air**, and a road that grows by a hop is told at once. Otherwise stakes took the vector from each other for ever.

| before / after | broke `honest` | lowest coverage (%) | usable (%) | runs under 85% | open share |
| --- | --- | --- | --- | --- | --- |
| 30 hard seeds, used to choose | 4 / 0 | 84 / 91 | 85 / 83 | 10 / 12 | 0.39 / 0.35 |
| seeds 151 to 200, used only to drop the sharing of blame | 2 / 1 | 69 / 86 | 91 / 90 | 7 / 5 | 0.48 / 0.43 |
| fresh seeds 201 to 240 | 2 / 0 | 86 / 91 | 92 / 91 | 4 / 4 | 0.50 / 0.44 |
| 8 neighbours, seeds 201 to 218 | 0 / 0 | 93 / 97 | 99.7 / 99.4 | 0 / 0 | 0.90 / 0.88 |

On seeds 201 to 208, the open share of `plain`, `gps-bunched` and `blocked` moved by 0.003 at most, and that of `traverses` fell from 0.802 to 0.787.

Honesty cost usable ground, and 85% is still missed on about one seed in ten. Seed 200 breaks `honest` at 86%, where it had 97%; I have not traced it.

## Dropped

| tried | seeds | broke `honest` | usable | why not |
| --- | --- | --- | --- | --- |
| a heavier tail for every hidden path | 1-28, 36, 37 | 0, as without | 79% against 90% | the cost never ends |
| a heavier tail in the patches only | hard | 2, as without | 72% against 81% | |
| images 1.5 times as wide | hard | 2, as without | 77% against 81% | |
| a GPS stake's tie measured against its whole patch, tripled | hard | 3 against 2 | 69% against 81% | |
| a GPS stake without links follows the correction | hard | 3 against 2 | 69%, as without | no effect |
| a memory of 35 rounds, and no allowance for noise | hard | 0 | 61% | |
| roads avoid loose alignments | 101-150 | 0, as without | 90%, as without | no effect on fresh seeds |
| links that could be the blocked one weigh less in the mesh | hard | 1, as without | 83% against 84% | see below |

**Sharing out the blame** looked best offline, where a converged solve had 2% less error and a third fewer stakes beyond four standard
deviations. On fresh seed 182 it loosened the innocent link that held a corner, the corner swung, and coverage fell to 80%. Without it that run has 99%.

**Better kriging is mostly flattery.** Offline, on seeds 1 to 80, full 2 × 2 weights took the usable share from 89% to 93%. But the real RMS error
fell only from 1.50 to 1.48 m, and to 1.47 m with a directed nugget. With each particle left out of the weights that are applied to it, the share is 85%
against 84%. The same test shows that the present weights understate the standard deviation by about 9%.

## What is left

The central solve starts at the truth, so it always blames the right link, and it lets GPS bend the mesh. On 18 hard seeds, offline:

| | RMS error (m) |
| --- | --- |
| the stakes at round 150 | 1.90 |
| their mesh converged, then kriged | 1.64 |
| converged with the fixes in it | 1.44 |
| the same, started at the truth | 1.17 |

A mesh that GPS can bend, by forces that add up to none, is the one large step that I did not try.
