# What a region must hold, and how far each row can go

## Problem

Five rows of `benchmarks.hard_ground` missed their targets. I saved every stake's terms and true error in every round of 152 runs with six neighbours,
and of 76 others, and asked of each row what is possible, what the estimator loses, and what the region's slack loses.

## Where the ground goes

| six neighbours (16 runs), round | 15 | 30 | 60 | 119 |
| --- | --- | --- | --- | --- |
| usable | 0.07 | 0.18 | 0.33 | 0.50 |
| median error (m); the central solve has 0.99 | 1.95 | 1.54 | 1.35 | 1.06 |
| longer deviation, over the central solve's | 3.1 | 2.3 | 1.8 | 1.55 |
| median / 99% distance, in deviations; a normal error has 1.18 / 3.03 | 0.85 / 2.6 | 0.89 / 2.7 | 0.94 / 3.1 | 0.85 / 2.6 |
| radius, before the bias | 4.2 | 3.8 | 3.6 | 3.5 |
| shares of the variance: particles / image / anchors / links | 84 / 10 / 2 / 5% | 76 / 17 / 4 / 3% | 62 / 24 / 12 / 3% | 52 / 28 / 17 / 3% |

Mirrors, process noise and link faults close almost nothing. The first hour is closed by real error, and the second by slack: 0.1% of stakes were uncovered.
With random receivers and at one end the median distance is 0.95 to 1.15, so there the variances are right.

A run's **need** is the factor on its regions at which its worst round would be just 90% covered. With six neighbours its median was 0.53, and one run in ten was over 0.69.
So most runs have twice the region that they need, and a few in a hundred need all of it.

## The estimator is near the limit of its kind

| RMS error on an axis (m), 27 runs at round 89 | with the stakes' kriging | with the fixes in one solve |
| --- | --- | --- |
| as run | 1.24 | |
| converged, with the stakes' own weights | 1.08 | 0.98 |
| converged, links weighed afresh | 1.05 | 0.96 |
| the same without the patches' verdicts | 1.15 | 0.99 |
| expectation propagation on each link's excess | 1.00 | 0.90 |
| the same, with redundancies from the 16 particles | 1.01 | 0.94 |

I had believed that only a solve started at the truth could blame the right links. Expectation propagation from least squares reaches 0.82 m on the central bound's own evidence,
against its 0.85 m (32 layouts). But in the mesh it would gain only 4% over weighing afresh, and both ends of a link would have to agree on it. I did not build it.

Convergence costs most, so I started conjugate gradients from the stakes' state at round 20. It loses no frame and sums over the whole survey for free, so no rule that steps once a round should beat it.

| particles' deviation (m), at the median / at 85% | round 30 | 45 | 60 | converged |
| --- | --- | --- | --- | --- |
| six neighbours (5 runs), as run | 1.64 / 2.54 | 1.40 / 1.87 | 1.30 / 1.69 | |
| conjugate gradients | 1.56 / 2.12 | 1.24 / 1.62 | 1.12 / 1.47 | 1.05 / 1.34 |
| random receivers (2 that miss), as run | 0.92 / 2.57 | 0.79 / 2.15 | 0.72 / 2.02 | |
| conjugate gradients | 0.85 / 2.20 | 0.67 / 1.80 | 0.63 / 1.65 | 0.54 / 0.89 |

Even that leaves the far ends closed at round 60. A coarse level of a few hops cannot help, as momentum already carries news at nearly a hop a round; what is slow is
the bending of a beam. Only sums over its whole width would cure that, and they would have to carry all 16 particles in the hour that has no bytes.

| real stakes, 61 rounds; open share | six neighbours (8) | random (4) |
| --- | --- | --- |
| as it was | 0.111 | 0.596 |
| steps up to 1 m gather momentum, not 0.2 m | 0.116 | |
| **and a stake follows its aggregate** ([as built](following-the-shear.md)) | 0.143 | 0.620 |
| and less drag, and momentum on two links | 0.105 | 0.624 |

On six other seeds, with the new regions (0.278): earlier tie points gave 0.273, less drag 0.263, and one repeat fewer of relayed range lists 0.289. I took none.

**A looser fix for a GPS stake on two links**, once more (4 m²). It took the need of seed 29 from 1.04 to 0.93, and that of seed 51 from 0.79 to 1.07. On 16 seeds the mean hardly moved, so it stays out.

## No sign tells the bad districts

I tried 17 further terms: the kriging's variance, the move if an anchor is dropped, the weight on loose or weakly linked anchors, the stake's speed, its distance from its image.
None gained over 0.004 in log-likelihood. At an equal usable share, the best lowered the eight worst needs by 3%. In each of those runs the first image was about three deviations off, and the mesh kept that for an hour.

## The shape of the slack

Two things were paid for without evidence.

- **A heavy tail for every thin sheet.** After round 30 the 99.7% distance is 3.0 to 3.2 deviations up to a deviation of 1.4 m, which is lighter than a normal error's 3.4.
  It is 3.7 at 1.85 m and 4.6 at 2.25 m. On three or four links of its own, a stake's 99.9% distance is 5.5 or 4.2, against 3.4 on more. So width and a stake's own links now do more to set the tail, and the sheet less.
- **A bias on top of a rare error.** A protection level takes the worse of its hypotheses, not their sum. A semi-axis is now ρσ or β + 1.5σ, whichever is larger, and the second is the same in every direction.

| offline, 55 runs with the faster mesh | open share | three highest needs |
| --- | --- | --- |
| as it was | 0.29 | 1.03, 0.82, 0.76 |
| **both changes**, in a first form | 0.43 | 1.20, 0.94, 0.85 |
| and a risk of 2.5%, not 1.5% | 0.49 | 1.29, 1.02, 0.92 |

Doubling what the anchors show beyond the particles then cost 0.05 of open share and took seed 51's need from 1.00 to 0.86. A third fewer degrees of freedom cost as much, and gave 0.94.
So the miss at loose ties now counts for 0.5 of its square, not 0.22.

On the first 40 of those, the bias alone gave 0.344 for 0.288. The third row also made stakes misleading in one random layout of 16, so the risk stays.
The faster mesh lowers the needs by about as much as the new shape raises them. The three highest were 1.24, 1.04 and 0.81 before either.

**A reach of 1.7 times the central bound** is 3.1 deviations of ours and no bias. That leaves about 1% of a large survey uncovered, which is more open share than the storm loses.

## The storm

A silent region must hold a halt and a surge to the bound, so it grows least if its centre moves midway between them. The anchors' speed is about half of that, since many stand on slower ice.
After 18 rounds without news, a stake is now carried up to 1.5 deviations faster than its estimate. On well-known slow ice that is next to nothing.

| `frostmark`'s storm, offline, 120 draws of two hours' fixes | growth (m a day) | open share lost | error of the velocity (m a day) |
| --- | --- | --- | --- |
| one prior for all receivers | 19.6 | 0.015 | 5.0 |
| and up to 1 / 2 deviations faster | 18.3 / 17.6 | 0.011 / 0.009 | 3.8 / 4.0 |

## Restarts

A resumed stake's belief is what the next ring waits for, but range lists took half of its turns. It now goes first for four rounds.

| rounds to reopen, seeds 1 and 2 | disks kept | disks empty |
| --- | --- | --- |
| as it was | 17, 21 | 21, 22 |
| **the resumed belief first** | 13, 13 | |
| and nothing else sent until it has resumed / 150 bytes saved for it | 14, 13 / 14, 14 | |
| and only links to placed peers checked, as the wave arrives | 20, 17 | |
| every belief first / tie points first | | over 25, 22 / over 25, 21 |

The wave takes four rounds to start, on an empty bucket, and then opens 11% of the quarter in a round. That is a hop a round, so 6 rounds would need a stake to resume with no chain
to one that stayed up, and [a replanted group would then mislead](../faults/moved-stakes.md#reopening-72b1cf8). An empty disk needs 1,100 bytes and a few beliefs at 140 bytes a round, or at least 10 rounds.

## A wrong answer

**Baselines through one fold** (campaign seed 9060). With 41% of the stakes still off after a mass restart, four of a district's six baselines came through one folded patch. They agreed on a place 115 m off,
and outvoted the two short ones. That place was further from two GPS stakes than the roads to them, which one wild reading was allowed to excuse. It no longer is, where the baseline went two radio ranges further round than
the beacon. The worst coverage rose from 81% to 93.5%. Stakes near the fold itself are still wrong, though not usable.

My first form asked for that sign alone, and a test of a moved stake failed: such a stake brings its new neighbours beacons whose roads are too short. The place must now also be beyond some baseline's own road.

## Result

**I first went too far.** With a trial build of [the mesh's gaits](following-the-shear.md), 18 degrees of freedom a link opened 0.415 on seeds 2001 to 2064 with no breach, but seed 2052 was at exactly 90%.
With the final gaits it fell to 88.8%, so I went back to 12 (b299f16), which gives it 91.3%. That costs about 0.05. Without any faster mesh, 18 broke `honest` on seed 216 too.

| row | before | now | target | ceiling | attempts |
| --- | --- | --- | --- | --- | --- |
| `six-neighbours`, open share (4001-4016) | 0.304 | 0.335 | 0.70, **missed** | about 0.86: the central solve opens 0.95, and images take 12 rounds | aggregates; the shape of the slack; a looser fix |
| `one-end`, open share (1-8) | 0.438 | 0.458 † | 0.80, **missed** | 0.60, or 0.71 with exact 95% regions | aggregates; the shape of the slack |
| `random-receivers`, mapped in 60 rounds (1-16) | 7 | 9, and 13 of 24 ‡ | 19 of 24, **missed** | the central solve opens 0.99 of the stakes | the same; less drag |
| reach over the central bound (`frostmark` 5342) | 2.33 | 2.11 ‡ | 1.7, **missed** | 0.82, at 95% for each stake alone | a smaller radius; the shape of the slack |
| its open share | void (0.937) | void (0.947) ‡ | 0.965, **missed** | about 0.975 | one prior; the silent speed; the slack |
| `restart-kept`, rounds to reopen (1, 2) | 17, 21 | 15, 15 † | 6, **missed** | about 10, by estimate | the resumed belief first; checking links as the wave arrives |
| `restart-empty` (1, 2) | 22, 23 | 28, 20 † | 6, **missed** | about 10, by estimate | beliefs first; tie points first |

† With 18 degrees of freedom. ‡ With those and the trial gaits. That `frostmark` kept `honest`, at 99.3%, and missed `recovery` by under a millimetre.
The final sparse gain is less than the offline tables promised. I have not told apart what the final gaits and the other changes of that time took from it.

| worst coverage (%), six neighbours | 29 | 51 | 103 | 216 | 438 | 2052 | 3005 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | **88.8** | 90.5 | 94.8 | 93.7 | 91.2 | 96.5 | 99.8 |
| now | **88.5** | 99.0 † | 99.8 † | 95.7 | 95.7 † | 91.3 | **89.7** † |

Seeds 4001 to 4032 all held, at 97.3% or more. So did `honest` on campaign seeds 9001 to 9160, on two trial builds. Seeds 8410 and 8452 then showed what those had not: the smaller regions took them to 86% in the cold start, where the anchors' misfit is zero by construction and still shrank the variance.

**Seed 29 is not mended. Seed 3005 is a new breach**, of another kind: in rounds 15 to 30 up to 62 stakes have images 250 to 600 m off, though none is usable. Six anchors agree on them, which suggests one fold
under a whole district. No slack would hold that, and the test of roads above fires there without ending it. I have not found which change exposed it.
