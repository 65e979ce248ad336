# What closes the stakes on hard ground

## Problem

Three rows of `benchmarks.hard_ground` missed their targets: `six-neighbours` (open share 0.70), `one-end` (0.80) and `random-receivers`
(19 of 24 mapped in 60 rounds). I suspected that smooth error leaves the mesh too slowly, and that a coarse level would cure all three.

## Where the ground goes

I saved every stake's particles, links and anchors at several rounds. Offline I then took away one cause at a time. "Converged" solves the stakes' own
links exactly, for the position and each particle, and applies the same kriging and error model. No coarse level can do better than that.

| usable share, early (round 30) / late | six neighbours (23 runs; 119) | one end (8; 119) | random (8; 60) |
| --- | --- | --- | --- |
| as run | 0.14 / 0.41 | 0.43 / 0.49 | 0.75 / 0.80 |
| converged | 0.28 / 0.47 | 0.49 / 0.53 | **0.93 / 0.94** |
| no bias in the region | 0.17 / 0.48 | 0.45 / 0.51 | 0.78 / 0.83 |
| a radius of 3 | 0.23 / 0.58 | 0.45 / 0.51 | 0.78 / 0.83 |
| the particles' variance alone | 0.14 / 0.72 | 0.48 / 0.56 | 0.80 / 0.85 |
| the central bound, at a radius of 3 and no bias | 0.98 | **0.64** | 0.99 |

| late RMS error on an axis (m) | six neighbours | one end | random |
| --- | --- | --- | --- |
| as run | 1.29 | 1.50 | 0.88 |
| converged | 1.18 | 1.39 | 0.62 |
| converged from the truth, so that the right links are blamed | 0.97 | 1.18 | 0.62 |
| central bound | 0.85 | 1.15 | 0.62 |

- **One end** is closed by geometry. The central solve itself opens 0.64, so 0.80 is out of reach of any honest method.
- **Six neighbours** is closed by real error, a good part of it from blaming the wrong link. A mesh that converged at once would open about 0.35.
- **Random receivers** is closed by convergence alone. Link faults cost under 0.03 m² in the median closed stake from round 30, in every row.

## First attempt: give the young mesh its bytes (900d56d)

`six-neighbours` had fallen from 0.35 to 0.19 unnoticed. Counting steps showed why. After the rush a stake has 93 bytes a round and a belief's frame costs 71,
but the handhelds' map set half of every refill aside. In rounds 30 to 50 stakes stepped in 39% of rounds, and in round 89 some still held a tie point from before round 22.
Nothing is set aside now while the mesh is young.

## Second attempt: a coarse level

| seeds 1 to 8 | six neighbours: open share; error at round 60 (m) | random: open share; mapped |
| --- | --- | --- |
| before | 0.21; 1.58 | 0.65; 3 |
| nothing set aside | 0.317; 1.40 | 0.67; 3 |
| no map at all | 0.340; 1.37 | 0.70; 4 |
| no map, and a budget of 30,000 bytes an hour | 0.390; 1.23 | |
| nothing set aside, and tie points twice / half as often | 0.315 / 0.320 | |
| and a drag of 0.07 / of 2 ÷ age, as in Nesterov's method | 0.328; 1.33 / 0.323; 1.36 | |
| and 0.3 of the aggregate's motion | 0.349; 1.30 | 0.685; 4 |
| and 0.6 / 0.9 of it (the last with a drag of 0.04) | 0.351; 1.25 / 0.352; 1.28 | |

**Extrapolating along the slowest modes lost**, offline, so I never built it. Publishing x + α(x − x₃₀) at round 60 took the random layouts' usable share from 0.82 to 0.79 at α = 0.5
and 0.73 at α = 1, and the sparse ones' from 0.12 to 0.05 and 0.03. No other pair of rounds gained. That was the clue: most of what moves is ringing, not the slow bend,
which is also why more drag helped.

So a stake and its peers became an aggregate (commit c7c261b). Each stake adds to its momentum 0.4 of the mean by which their new beliefs are ahead of where it had carried them.
That damps ripples and leaves a common motion alone, needs no byte, and is zero at rest. I did not try a turn of the aggregate as well as a shift.

| with the aggregate and the looser fix below, fresh seeds | runs | breaches | open share |
| --- | --- | --- | --- |
| six neighbours, 601-648 and 701-748 | 96 | 0 | 0.31 |
| one end, 601-605 and 701-708 | 13 | 0 | 0.41 |
| random receivers, 701-724 | 24 | 0 | 0.71; 9 mapped in 60 rounds |
| campaign, 1-48 | 48 | 3, of `recovery`; two of those break without it too | 0.91 |

**It is not in the product.** With it, the tests of traffic after a partition and of radios that turn short failed. Other changes were arriving at the time, and I have not
traced how much was the aggregate's doing. A gain of 0.03 in one row did not justify the risk. Following only in a cold start would be the next thing to try.

Larger aggregates face the speed of news, about a hop a round. Summing forces over a bend of 30 hops and sending the answer back takes the 60 rounds that the target allows.
[Pieces joined by their poses](a-livelier-mesh.md#decision) need only one pass, and remain the design to try. `censor.YOUNG_ROUNDS` stays at 60, since the error is still falling then.

## Two wrong answers

**Radios whose ranges are short** (c2aa9e0). Data snooping knew only long links, so it dropped the sound ones round such a radio, and patches failed or bent. A patch now also tests,
for each stake, one error on all its links. If that is likelier than any one link, it takes the error off and gives the stake no place.

| 8 radios of 250, from the start | runs | breaches of `honest`, before / after | open share |
| --- | --- | --- | --- |
| 8 m short | 16 | 4 / 0 | 0.59 / 0.87 |
| the same, fresh seeds | 24 | not run / 0 | 0.89 |
| 3 m short | 8 | 0 / 0 | 0.53 / 0.88 |
| 20 m short | 8 | 1 / **1** | 0.70 / 0.85 |

In the run that still breaks, one receiver has a faulty radio, another has one link, and a third has three, one of them 16 m long. Sparse surveys without faults lost 0.009 of open share on 8 seeds.
[Later changes](one-error-model.md#faults-in-the-accounts) ended the breaches at 20 m.

**A corner anchor.** In `sparse-6` seed 29 a GPS stake hangs on two links, behind hidden paths of 6 m and 4 m in a row. Its baselines bend the first mesh by 10 m, and the mesh then agrees with it.
In the same commit as the aggregate, I gave the fix of a GPS stake on one or two clear links the variance of one NLOS path, in the particles too.

| worst coverage | seed 29 | seed 438 | open share of six other seeds |
| --- | --- | --- | --- |
| before | 0.87 | 0.91 | 0.18 |
| 4 m² on up to two links (4.5 m² in that commit) | 0.89 | 0.96 | 0.17 |
| 9 m² on up to three | 0.89 | 0.99 | 0.145 |

So seed 29 is **not mended**. With the aggregate as well, two builds gave it 90.0% and 89.8%. I took the looser fix out when the test of clusters failed with it.
That was a wrong guess: the test failed in just the same way without it. It was [tried again](what-a-region-must-hold.md), with the rows' ceilings.
