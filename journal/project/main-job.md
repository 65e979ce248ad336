# The main job and its target

## The job

20,000 stakes, 60 with GPS, each an OS process with a socket and a disk, find themselves from a cold start and keep an honest
region through a four-hour storm. That is `icestake run frostmark`. The headline is its open share, which counts only if all five
promises hold. The target is 0.88, mapped in 30 rounds, at a fifth of GTSAM's CPU for one solve.

## Where the open share can go

| loss | share of stake-rounds |
| --- | --- |
| the ridge, which is truly ambiguous | 1.5% |
| each round of cold start | 0.21% |
| the storm, if its stakes are unusable throughout | 10% |

So the storm matters more than the cold start, and accuracy matters only until reach is under 5 m. That set three choices:

- A silent stake that knows the direction of flow need only grow at about 18 m/day and not 25, even allowing for any surge. It
  stays usable for most of the storm.
- Slack in a region is free up to 5 m, and a broken promise costs everything. See [honest-regions.md](../localization/honest-regions.md).
- The cold start is short of hops and bytes, not arithmetic. Hence [staggered wakes](../engines/staggered-wakes.md) and a
  [budget that is front-loaded](../radio/budget-without-a-disk.md).

## The baseline

Commit `e3f22ab`, tagged `baseline`, ran `frostmark` (seed 1) as 20,000 processes on one 32-core machine under Python 3.13, in
7 minutes. All five promises held. Open share was 0.949, rounds to map 12, rounds to reopen 7, and the median error before the
storm 0.53 m. A stake took 2.74 MiB, and 0.69 ms of CPU a round with the emulators.

It did not meet the goal for small layouts. On five of 2,000 stakes with 6 GPS, two of them at random, it mapped in 30, 119, 80
and 63 rounds and once not in 120, against a goal of 60.

## After the baseline

Plots of those runs showed errors of 1 to 1.5 m under reaches of 8 to 15 m, everywhere beyond the GPS stakes. A landmark's error
had one value in each world for all stakes, so in the particles it was smooth over kilometres and the mesh never relaxed it. The
real errors were patchy over some 300 m, and did relax.

| attempt | effect |
| --- | --- |
| Correlate landmarks in one direction at 0.97, not 0.8 | None: open share within 0.006 on 12 runs. |
| Halve the bending of a shared road in a sheet | With bunched GPS, 4 to 7 points more of the stakes usable. |
| Let 40% of the error vary from place to place, and average more on long roads | On seven layouts, mapped within 64 rounds on six rather than four, about 20 rounds sooner; worst coverage 96.8% against 99.5%. |
| Send fewer, fuller frames when bytes are short | No better with 6 neighbours, and worse on one traverse. Dropped. |
| Pull towards the landmarks just after a storm | 7 of 16 small storms broke `recovery`, against 5. Dropped. |

I kept the third, with a little less averaging than was measured there.

For CPU, the profile is flat: no function is over 6%, and most of the time is Python reading nine frames. A refreshed range list
no longer rebuilds every neighbour's patch, and the frame reader makes fewer objects.

For settled bytes, I passed far beacons on only when they are news, let the heartbeat ride with other frames, and raised the
anchors' threshold from 0.12 to 0.2 m. On 1,500 stakes that gave 36 to 39 bytes a round after round 200, with the target at 37.5.
The [censoring study](../radio/censoring-rules.md) found that the threshold's form makes no difference. What is left is beacons, anchors and
framing, not beliefs.

## Six receivers in 2,000 stakes

On 14 layouts with random receivers I compared each stake's standard deviation at round 60 with the central solve's.

| central (m) | the landmarks' image | the mesh | the mesh, with unlimited bytes |
| --- | --- | --- | --- |
| 0.52 | 1.11 | 0.67 | 0.59 |
| 0.65 | 1.88 | 1.13 | 0.89 |
| 0.93 | 3.31 | 2.24 | 1.81 |
| 1.43 | 7.15 | 5.28 | 4.45 |

A stake is usable up to 1.47 m. The last column led to a [better budget](../radio/budget-without-a-disk.md#the-rush-was-mostly-spilt), which got most of that gain.
What is left is the bend of a free end one or two kilometres long. A vector comes down one narrow road, where the central solve has the glacier's whole
width as a beam, and the mesh needs some 150 rounds to swing such a beam back.

| idea | result |
| --- | --- |
| extrapolate each stake's own track | The best linear fit to its last 40 rounds took 1% to 5% off the error. |
| less slack, 2.8 and not 3.4 | Would map 2 more of 42 layouts. Not taken: the same rule serves sparse surveys, whose tails are heavier. |
| placed stakes at both edges as further landmarks | Not built. By a rough estimate it would halve the far images' error, for more bytes in the hour that has none to spare. |

No such idea can pass every layout. In 8 of 28 random ones, a tenth of the stakes are over 1.15 m in the central solve itself, and in 2 they are over 1.47 m.

That last conclusion was wrong: it rested on one fix from each receiver. [Vectors far from GPS](../localization/vectors-far-from-gps.md) takes it from here.
