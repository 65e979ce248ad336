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

Honesty cost usable ground: 85% was still missed on more than one seed in ten, and seed 200 broke `honest`.

## A GPS stake checks its own tie

I dumped 31 hard runs at round 150 and worked out what their links allow. With the true covariance, even complex weights on the stakes that had a mode would make
98% usable, against 82% in the runs. Three things made up the gap.

| class | seeds | what happens |
| --- | --- | --- |
| a corner GPS stake is thrown away | 14, 49, 51, 60, 69, 328 | It has one link in the mesh, or two that could hide a path. Its anchor gets no weight, and a whole end of the survey is extrapolated. |
| a wrong image bends the mesh | 200, 60 | A vector through a blocked path puts the images of 50 stakes up to 20 m off, hours into the run. They move there, and drag the rest. Where image and mesh grossly disagreed, the mesh was nearer the truth at least nine times in ten on 23 of 27 seeds. |
| the first bend is slow to go | 36, 14, 200 | The whole sheet bends like a beam, and is 1 to 3 m from rest at round 150. Converging it offline gives four more points. |

**Wrong guesses.** Seed 200 had no hidden path at the GPS stake in row 248: its tie was 0.4 m out. The mesh does not ring, either. And settled stakes are hardly a
brake: with every stake stepping in every round, 69.7% were usable against 69.1%.

What I kept:

- **The other GPS stakes predict where the mesh should have a receiver** (`tie.py`). It tries each link as the blocked one, and none, and weighs those by that guess.
  Where no link measures a direction the anchor follows the guess, particles included. One link then corrects the mesh along itself without 2 × 2 weights. The doubt
  that is left replaces the patch's in the noise of its fix.
- **An anchor far from the guess is doubted.** On seed 322 a hidden path moved a well-linked GPS stake by 10 m with all its peers. Offline, adding a twentieth of the
  squared miss to its fix took the RMS error from 3.0 to 1.9 m and the uncovered share from 9% to none, and three tenths gave 1.8 m but far fewer usable stakes. I took a tenth.
- **A stake that a thin sheet has held for 10 rounds is not pulled to its image**, and is reseated only by one 35 m away. The disagreement still widens its region.
- **Corner stakes join the mesh.** The slope of a broad peak is no longer taken for a second peak, and four peers whose rings meet overrule two vague images.

| offline, on 122 snapshots of 61 runs | usable (%) | under 88% | RMS error (m) | over a tenth uncovered |
| --- | --- | --- | --- | --- |
| as it was | 88.0 | 41 | 1.71 | 4 |
| one link counts along itself | 90.0 | 35 | 1.68 | 4 |
| each link as the culprit, weighed by the guess | 90.4 | 36 | 1.68 | 2 |
| and that doubt in place of the patch's | 91.6 | 28 | 1.65 | 2 |

Simply trusting weak ties more gave 5 points on the hard seeds, and doubled the uncovered stakes.

| 14 worst seeds, used to choose | usable (%) | lowest coverage (%) | median error (m) |
| --- | --- | --- | --- |
| as it was | 68.3 | 88.0 | 1.99 |
| no pull to the image | 69.1 | 92.7 | 1.76 |
| and no reseating, four peers overrule, and a tie is loose only if it misses the guess | 72.8 | 91.7 | 1.53 |
| and foothills, and anchors that jump go first | 72.4 | 91.7 | 1.49 |
| and the checked anchor, in place of that looseness | 82.6 | 97.3 | 1.44 |

The rest ran once, after the choices were made, against c491433.

| before / after | broke `honest` | lowest coverage (%) | usable (%) | runs under 85% | open share | median error (m) |
| --- | --- | --- | --- | --- | --- | --- |
| 6 neighbours, fresh seeds 401 to 440 | 1 / 0 | 84.0 / 95.7 | 92.2 / 94.3 | 7 / 4 | 0.448 / 0.487 | 1.23 / 1.22 |
| 8 neighbours, 401 to 407 | 0 / 0 | 98.7 / 99.2 | 99.2 / 99.3 | 0 / 0 | 0.850 / 0.860 | 0.73 / 0.71 |
| `frostmark-small`, 301 to 305 | 0 / 0 | 95.3 / 95.3 | | | 0.893 / 0.896 | 0.80 / 0.74 |
| `ridge-small`, 301 to 305 | 0 / 0 | 99.5 / 99.5 | | | 0.757 / 0.758 | 0.62 / 0.60 |
| campaign, 7001 to 7028, against bde340d | 0 / 0 | 98.3 / 98.3 | | | 0.889 / 0.888 | 0.50 / 0.50 |

The four runs under 85% end at 81 to 85%, and the worst had 74% before. `recovery` broke more often: on 4 campaign seeds against 2, three of them by under 1 cm, and on
`frostmark-small` 301, whose final error is now 1.20 m where it was 1.56 m. A check takes 0.45 ms of a GPS stake's round.
On 24 seeds of the Michigan mesh the open share rose from 0.73 to 0.76. Two seasons kept theirs.

Fifty more seeds, 441 to 490, ran after the vectors' headings and hop noise had changed too. None broke a promise, and three ended under 85%, at 65, 77 and 83%. Two came
close to a breach, and both had more room before. I have not traced them. Tripling the looseness of checked anchors hardly helped.

| lowest coverage / usable (%) | c491433 | with this entry's changes | and the new vectors |
| --- | --- | --- | --- |
| seed 450 | 98.2 / 98 | 96.8 / 98 | 90.5 / 98 |
| seed 456 | 97.8 / 97 | 94.5 / 97 | 92.5 / 97 |
| seed 200 (the first column at d726143) | 88.0 / 50 | 99.2 / 86 | 99.5 / 72 |

**One link threshold would not do.** A sheet is thin under 7.5 links a stake and full from 9. Calling everything under 9 thin took the open share with 8 neighbours from 0.86 to 0.79.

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

A mesh that GPS can bend, by forces that add up to none, is the one large step that I did not try. [I have since](steadying-the-variance.md).

The runs that still end under 85% mostly do so because the particles themselves are too wide at one end. There a GPS stake hangs on a chain of stakes that have two rings
each, or the first bend has not gone. The central solve, started at the truth, has neither trouble.

At commit 8be84f4, `honest` held in 64 fresh runs with six neighbours a stake, and one seed was known to break it.
