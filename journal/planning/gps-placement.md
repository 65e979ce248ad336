# Where a plan puts its GPS stakes

## Problem

A survey has one receiver for every 333 stakes, and a real glacier has tributaries, rock islands and a long tongue.
Placed at random, 15 receivers on Gorner left 13% of the stakes with a central 95% reach over 2.5 m. The median hardly
depends on the rule; the tail does. So the measure is the share of stakes *placed*: unambiguous, with a central reach of
at most 2.5 m.

## Options

`python -m benchmarks.placement`: means of three layouts, on a triangular grid. Each cell is the share placed, then the
median and the 95th percentile of reach in metres.

| rule | Aletsch with slopes, 20,000 / 60 | Gorner, 20,000 / 60 | Gorner, 20,000 / 15 | valley, 2,000 / 6 | CPU |
| --- | --- | --- | --- | --- | --- |
| random | 0.712, 1.94, 12.9 | 0.968, 1.19, 2.12 | 0.874, 1.67, 3.54 | 0.893, 1.33, 2.82 | none |
| farthest point | 0.755, 1.88, 8.89 | 0.992, 1.15, 1.69 | 0.949, 1.51, 2.54 | 0.999, 1.31, 1.63 | none |
| farthest by radio path | 0.734, 1.98, 7.02 | 0.994, 1.16, 1.63 | 0.971, 1.57, 2.26 | 0.999, 1.31, 1.63 | 0.4 s |
| k-means | 0.779, 1.80, 8.52 | 0.988, 1.14, 1.73 | 0.953, 1.49, 2.46 | 0.997, 1.22, 1.77 | 0.2 s |
| **least variance** | 0.788, 1.83, 6.91 | 0.994, 1.14, 1.65 | 0.975, 1.48, 2.19 | 0.999, 1.26, 1.53 | 6 to 10 s |
| least variance, square grid | 0.560, 2.33, 505 | 0.990, 1.25, 1.78 | 0.945, 1.66, 2.59 | 0.998, 1.41, 1.69 | |

Least variance draws 128 error fields from the linearised network's posterior and adds, one at a time, the receiver that
removes most from them.

The stakes are not the central solver, so the three best rules were also run in the sim engine: Gorner's outline shrunk
to hold 1,500 stakes at 45 m, 8 GPS, 60 rounds, means of three seeds, with the stake of commit 6fd1d09. Every run kept
the promises.

| rule | open share | usable in round 60 | rounds to map |
| --- | --- | --- | --- |
| farthest by radio path | 0.771 | 0.972 | 23 |
| k-means | 0.803 | 0.951 | 18 |
| least variance | 0.801 | 0.991 | 18 |

## Wrong turns

These figures are from one layout each.

- **The first version won on level ground and failed on real slopes** (commit 03243e5). It placed 0.980 of level
  Aletsch against 0.953 for k-means, and was about to be kept. With the real elevation it placed 0.276. Links are by
  slant distance, so steep ground leaves loose stakes, and the picture showed most receivers heaped among them. The sum
  of errors rewards pinning one loose stake, and a 30 m prior on each of 20,000 stakes held the bulk in place, so that
  it seemed to need nothing. Counting each stake's *share* of variance removed, under a 1,000 m prior, gave 0.764.
- **A small ensemble favours loose stakes too**, because chance correlations grow with a candidate's own variance.
  Subtracting their expected size gave 0.781 on Aletsch, and cost 0.004 to 0.005 on Gorner.
- **64 fields** halved the time and lost 0.010 to 0.018 in the two hard cases. Drawing the fields three times, not six,
  lost 0.007 to 0.008. It now uses 128 and four.
- **A linearised network cannot see mirrors.** On an outline in two pieces, the smaller piece stayed mirror-ambiguous
  with eight receivers to share out. Each piece now starts with a wide triangle.

## Choice

Least variance on a triangular grid. It has or shares the best placed share in all four cases, while each cheap rule
loses 2 to 5 points in one of them. Its lead over the best cheap rule for a given glacier is under one point, which three
layouts cannot tell from noise. A survey is planned once, so the seconds matter less than never being the bad rule. The
grid matters more than the rule when stakes are sparse: the square one loses 23 points on Aletsch.

## What a whole plan cost in 0.6.0

One run of the command under `time`, on one core of a busy AMD EPYC.

| plan | wall time | peak memory |
| --- | --- | --- |
| Gorner, 2,000 stakes, 8 GPS, 300 m radio | 3.5 s | 0.3 GiB |
| Aletsch with elevation and velocity, 20,000 stakes, 60 GPS | 8.8 s | 0.4 GiB |
| Gorner, 20,000 stakes, 60 GPS | 11 s | 0.5 GiB |
| Gorner, 200,000 stakes, 600 GPS, 30 m radio | 250 s | 5.5 GiB |

## What `plan` warns of

Polygons with GLIMS's `intrnl_rock` are not ice. Variables with usual names (`vx`, `surface`, `dem`) are found by themselves. A raster's
scale and offset apply, and undeclared marks such as -9999 are gaps.

They come from the central bound, so the stakes' own regions will be larger. So does the table of what three more
receivers would buy, and of the single loss that would hurt most, sought among the stakes that bear the most strain.

| warning | group | when | remedy |
| --- | --- | --- | --- |
| spacing too wide | | under 8 neighbours on average | more stakes, or more range |
| cut off | `cut_off` | no radio path to a GPS stake | close the gap, or add three receivers |
| mirror-ambiguous | `ambiguous` | a part's ties lie on one line | a stake off that line |
| weakly tied | `weak` | the central reach is over 2.5 m | more stakes or GPS there |
