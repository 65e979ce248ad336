# Why a livelier mesh gains so little

## Problem

With 6 random receivers in 2,000 stakes, [half of the layouts do not map in 60 rounds](vectors-far-from-gps.md), because a long bend stays in the mesh.
A linear model of the mesh, started from the real stakes' first errors, said that better momentum would remove as much error in 30 rounds as the present rule does in 45.

| linear model, 12 layouts | error left after 30 steps (m), where the central solve's standard deviation is under 0.55 / 0.75 / 1.1 / 3 m |
| --- | --- |
| as it is | 0.37 / 0.71 / 1.18 / 2.21 |
| drag that starts high and fades, as in Nesterov's method | 0.27 / 0.52 / 0.92 / 2.19 |
| and more of a step carried, the more peers were heard | 0.25 / 0.49 / 0.86 / 2.02 |
| and the peers' paces averaged in | 0.23 / 0.44 / 0.81 / 1.95 |

The real stakes gained nothing from the second and third rows: the median error went from 0.86 m to 0.87 m and 0.86 m. The model's mesh rings, and fading drag cures that. The real one does not ring.

## What slows the real mesh

I solved the stakes' own ranges centrally, and followed the mesh's distance from that shape along its slowest modes. Then I read each link's force at both of its ends.

1. **The drag is about 0.09, not 0.02.** A peer that wakes in the stake's own slot is a whole round old when it is heard, so the mean age is 0.56 of a round, where the step assumes 0.5.
2. **One step in five is not taken** in rounds 35 to 60. The first hour's rush leaves about 93 bytes a round, a belief's frame costs 71, and second readings and repeats take the rest and more.
3. **Links in an outage push one way.** Each end holds its own stale picture of the other. At round 45, such links' unbalanced force equalled that of about 100 one-way links. Ranges that
   had reached only one end gave two thirds as much, but only for a round or two each.

I also suspected the pull towards the landmarks. Switching it off changed little.

## Mending them

The linear model's gain did not come. Each row is 12 layouts with 6 random receivers, at round 60; all drop a link after five missed steps.

| 1,500 stakes | distance from rest (m) | error (m) | claimed standard deviation (m) |
| --- | --- | --- | --- |
| only that | 0.41 | 0.79 | 0.82 |
| the slot's drag taken off, and fading drag | 0.44 | 0.81 | 0.83 |
| and second readings and late repeats leave the belief its bytes | 0.40 | 0.79 | 0.80 |
| and more of a step carried | 0.40 | 0.78 | 0.79 |

Less drag also lets every stray push go further, and my guess is that this cancels its gain. On 1,000 stakes, even a budget of 20,000 bytes an hour only took the error from 0.91 m to 0.87 m.

| fresh seeds | as it is | all of it (commit 6d1f148) | only stale links and late repeats |
| --- | --- | --- | --- |
| 12 layouts of 2,000 with 6 random receivers: mapped in 60 rounds | 6 | 6 | 6 |
| their median error / reach at round 70 (m) | 0.74 / 3.47 | 0.71 / 3.28 | 0.74 / 3.41 |
| 24 of `storm-small`: break `recovery` | 2 | 3 | 9 |
| their final error (m) | 0.53 | 0.55 | 0.54 |

With 6 neighbours, the stale links and the new momentum took the usable share of 24 runs from 95.9% to 94.6%.

## Decision

No change. It maps no more layouts, is a little worse after storms and among few links, and one of its constants belongs to the engines' schedule and not to the stake.

The misses are also further off than a faster mesh could reach. In four of the six layouts that missed in the first twelve, a tenth of the stakes have a standard deviation of 1.3 to 1.6 m in the
[central bound](../checking/central-bound.md), and a stake is usable up to 1.47 m. All six that mapped were under 0.84 m. To map the others, the stakes would have to come close to a central solve within the hour.

Two designs could come closer, and I built neither. One floods vectors to markers on both edges, which makes a coarse truss, but it would double the landmarks' bytes in the hour that has none to spare.
The other cuts the mesh into pieces as long as the valley is wide, which settle in about 20 steps, and joins them again by their poses.
