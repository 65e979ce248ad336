# Telling a crevasse from rough flow

## Problem

The window search of [crevasse-detection.md](crevasse-detection.md) promised 0.05 false lines a search. That held for
ranging noise on smooth, invented flow. On the Aletsch Glacier's satellite velocities (27 squares of 2 km, 36,986 stakes,
staged readings four times a day, no crevasse) one search gave:

| day | 6 | 12 | 24 | 40 |
| --- | --- | --- | --- | --- |
| false lines | 26 | 185 | 250 | 261 |

More readings made it worse. Real ice stretches in bands about 100 m wide, which a polynomial of degree 4 over 450 m cannot
follow, and a jump can. Once crevasses are remembered, every such line would also close ground for good.

## Options

Each line that the search proposes is refitted from the links within two link lengths of it. The flow is uniform strain
plus a Matérn 5/2 Gaussian process, whose amplitude and length are chosen by marginal likelihood, and the crack is a jump
on top. Scores of the false lines on days 12 to 40, and of true ones:

| score | false: 99th percentile | 2 cm/day on the Aletsch, day 24: median | 2 cm/day, 600 m, smooth flow, day 10: median |
| --- | --- | --- | --- |
| a sharp jump against a band 110 m wide, 2 log L | 20 to 36 | 53 | 28 |
| a jump against none, 2 log L | 22 to 28 | 54 | 43 |
| **the jump over its error** | 4.9 to 6.0 | 7.6 | 6.8 |

Testing against a band was the obvious remedy, and separates worst: at noise of 1 cm/day a link, a band and a line look
alike. What does tell them apart is whether the ice around has other such bands.

That first fit put stakes on the bank that the traced line implied, and gave the gap a fixed taper. The line is good to
about 10 m, so fast short crevasses had stakes on the wrong side, whose misfit passed for roughness. Letting stakes within
0.3 link lengths swap banks, fitting an elliptical gap with three choices of tip, and fitting neighbouring lines along with it,
took the Aletsch's 2 cm/day from a median of 7.6 to 9.5.

The error has a part from noise and a part from roughness, and real roughness has long tails, so each gets its own
multiple. Same squares; smooth columns are of 20, 20 and 10 seeds on day 10:

| multiples: noise, roughness | false, four days together | 2 cm/day on the Aletsch, of 27 | 2 cm/day, 300 m | 600 m | 10 cm/day, 150 m |
| --- | --- | --- | --- | --- | --- |
| no test | 722 | 24 | 18 | 20 | 10 |
| 5, 5 | 63 | 20 | 16 | 20 | 10 |
| 6, 6 | 16 | 19 | 12 | 19 | 10 |
| 4.5, 7.5 | 11 | 19 | 17 | 19 | 9 |
| **4, 8** | 10 | 19 | 17 | 19 | 9 |
| 4.8, 8 | 6 | 19 | 16 | 19 | 8 |

These rows used three lengths of roughness; the code keeps two. We first took 4.8 and 8. It lost one of the suite's
day-10 crevasses, at 5.9 errors, and a missed crevasse costs more than a detour, so the noise multiple went to 4.
Counting only short-scale roughness as rough, or raising the threshold with the evidence for it, gave 12 to 32 false lines
for about the same detections.

## The stated rate

Whole seasons, on layouts and noise that the table above did not use (`python -m benchmarks.field glacier DATA`):

| seed | stakes planned, radio | days | false crevasses | a km² and month | per 1,000 stakes and month |
| --- | --- | --- | --- | --- | --- |
| 7 | 45,000, 90 m | 60 | 17 | 0.11 | 0.20 |
| 8 | 10,000, 180 m | 60 | 9 | 0.07 | 0.57 |
| 9 | 20,000, 90 m | 60 | 9 | 0.07 | 0.28 |
| 21 | 45,000, 90 m, a crevasse added to each square | 30 | 15 | 0.20 | 0.36 |
| 22 | 45,000, 90 m | 30 | 10 | 0.13 | 0.24 |

We meant to state it per stake. It follows the ground instead, so it is stated by area, as 0.3. The velocities are the
same in every row, and are the only real ones we have: another glacier may be rougher.

## Short, fast cracks

The test had a fault that the Aletsch could not show. The windows often draw a short crack up to 250 m askew. Its misfit then
counts as roughness, which grows with the crack's own speed, so a faster one did no better: after 20 days, only 11 of 16
cracks of 150 m and 10 cm/day passed, and 7 of 16 of 100 m and 20 cm/day, though all were proposed.

A line of up to 7 link lengths that does not pass easily is now redrawn as the best of some thousands of short, straight cracks
near it, and must then pass 1.5 times the test. Both cases became 16 of 16. The tables above were made before this step.
With it, ten squares of seed 22 gave 5 false crevasses on 25 km² in 30 days, or 0.20, and nine of seed 23 gave 6 on
27 km², or 0.22.

## Jerks

`storm-small` showed a crevasse of 2.5 to 4.5 m/day that came and went. Its surge moves a fifth of the stakes 0.29 m
further than the rest in 40 minutes, so the step is real, and no threshold on noise removes it. By width alone it equals the
2 cm/day crevasse on day 15 that must be found. The two differ in lasting: an opening seen over less than two days must now
be surely 0.5 m wide.

## Smooth flow that passed for rough

`python -m benchmarks.field season --stakes 300 --days 15` found its crevasse of 2 cm/day on only 3 seeds of 7, with six-hour rounds. Two of the others proposed the right line, and failed it for roughness. The flow
there bends strongly but smoothly, and a Matérn process that is large enough for the bend has much to spare at short range.

A Gaussian kernel is now a third choice for the marginal likelihood. Strength of the best line on day 15, as a multiple of what the test asks:

| its length, in long links | seed 1 | 2 | 3 | 4 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- |
| none | 0.82 | 1.27 | 1.05 | 0.22 | 0.72 | 1.03 |
| 1.5 | 0.82 | 1.27 | 1.05 | 0.28 | 0.72 | 1.03 |
| **2.5** | 0.98 | 1.90 | 1.49 | 0.22 | 1.12 | 1.03 |
| 4 | 0.82 | 2.04 | 1.54 | 0.22 | 1.29 | 1.03 |

Leaving neighbouring lines out of the fit gave only 0.04. On the Aletsch (seed 22, 28 squares, 30 days) there are 10 false crevasses with it and without.

With one-minute rounds, seeds 1 and 11 are now found on days 7 and 6, against 15 and 8. Of fresh seeds 21 to 25, four are found by day 9. Seed 22 is missed, at 0.76: its ice stretches unevenly by
up to 6 cm/day on the links that cross the crack. Seed 25 had a false line on one day. A link's rate has a half-width of 0.79 cm/day at the median.
