# Making the built-in scenarios hard for the right reasons

## Problem

A scenario that tests mirrors is worthless if some side channel gives the answer away, and a small scenario misleads if
it is harder than the large one only because it was scaled down.

## A spur that is exactly ambiguous

Equal ranges are not enough. A stake could also rule out an image because it would have other neighbours there, or
because it lies outside the survey box, or could guess well because the truth is always on the same side.

| neck | verdict |
| --- | --- |
| A line of stakes across the spur | Not built: the image folds back onto the glacier, where it would hear stakes that it does not hear. |
| A long single file along the spur | Not built: ranges along a line do not hold it straight, so the lobes smear into an arc. |
| A 60 m line along the spur, in range of both the glacier and the spur | Kept. Both images are out of the glacier's range. |

A test reflects the strip and the spur on eight seeds and two sizes. It finds the same links, ranges equal to 3 mm, and
images less than 1 km from the truth. The central solve's own search, written separately, marks 298 of the strip's 300
stakes (the other two have GPS), all 300 of the spur's, and none once the late GPS stakes are planted.

The short neck makes the spur swing. Five stakes wide and 2.4 km long, its median central reach within the true image was
59 m. Ten wide and half as long, it is 39 m. The 4 km strip has 17.5 m. So "tight lobes" here means tens of metres, for
images that are hundreds of metres apart; no method can make these parts usable without more GPS.

## Shear in small scenarios

Scaling the full valley down to 400 stakes would put the whole drop from 14 m/day to rest into a glacier 680 m wide, not
2.4 km, and so give it 3.5 times the strain rate of the large one. Instead the contrast in speed shrinks with the
width. In `demo` the ice moves at 10.0 to 14 m/day; in `frostmark`, at 0.18 to 14.

## Traverses

With a receiver on one stake in 70, the central solve placed only 12.5% of a three-wide traverse within 2.5 m, so the
demand that 85% of those end usable said little. With one in 35 it places 60%.

## The layouts as built

The glaciers are invented: a winding valley with rock islands and an icefall, with stakes about 45 m apart (11 radio
neighbours) and GPS stakes spread out. The ice flows downhill, fastest at the icefall, and shears along the margins.
Coordinates are in UTM zone 6N (EPSG:32606). Rounds last 60 s, and the hardware has its default data sheet.

| name | stakes | GPS | rounds | top speed, bound (m/day) | what it tests |
| --- | --- | --- | --- | --- | --- |
| `demo` | 400 | 6 | 120 | 14, 25 | A cold start. A storm silences 80 stakes from round 45 to 60. |
| `frostmark` | 20,000 | 60 | 480 | 14, 25 | The full survey: five clusters of 300 and a mirror-ambiguous ridge of 300. A storm silences the 4,000 fastest stakes from round 120 to 360. |
| `clusters` | 20,000 | 60 | 180 | 0, 3 | Loops: clusters of 900, 900, 600, 300 and 300 with up to 250 neighbours a stake, as far from GPS as possible. |
| `ridge` | 20,000 | 62 | 240 | 1, 3 | Mirrors: a strip and a spur of 300 each. In round 120 each gets a GPS stake off its axis. |
| `storm` | 20,000 | 60 | 550 | 14, 25 | The 4,000 fastest stakes are silent from round 120 to 480, and surge to 1.75 times their speed from 180 to 420. |
| `storm-partition` | 20,000 | 60 | 550 | 14, 25 | The same as a partition, with no GPS stake inside. |
| `storm-split` | 20,000 | 60 | 550 | 14, 25 | The same as a partition that cuts the glacier in two. The lower half surges. |

All but `demo` have a small version:

| name | stakes | GPS | rounds | difference |
| --- | --- | --- | --- | --- |
| `frostmark-small` | 600 | 7 | 160 | One cluster of 80 and a ridge of 36. The storm takes 120 stakes from round 60 to 100. |
| `clusters-small` | 600 | 5 | 100 | One cluster of 250, with up to 200 neighbours. |
| `ridge-small` | 400 | 9 | 130 | A strip of 62 and a spur of 60. The late GPS stakes come in round 70. |
| `storm-small`, `storm-partition-small`, `storm-split-small` | 500 | 6 | 190 | The storm lasts from round 60 to 120. |

### The mirror-ambiguous parts

The **strip** is three stakes wide and bows up to 400 m away from the line between its two GPS stakes. It is out of
radio range of the glacier. The **spur** has no GPS and hears only a neck of seven stakes that stand in one line.

For both, the mirror image has the same links and the same ranges as the truth and lies inside the survey box. The true
side is drawn from the seed. No method can do better than publish both images until the late GPS stake is planted.

### Groups

Faults can select these, and `icestake check` reports coverage for each one of 30 stakes or more.

| group | stakes |
| --- | --- |
| `body` | the glacier's regular cover |
| `cluster`, `cluster1`, `cluster2`, ... | all clusters, and each one |
| `ridge`, `spur`, `neck` | the strip with its two GPS stakes, the spur, and its neck |
| `late_gps` | the GPS stakes planted off the axes |
| `storm` | those that the storm takes; they keep their other groups |
| `crevasse` | those within 90 m of a layout's crevasse |

| `Layout` field | default | meaning |
| --- | --- | --- |
| `stakes`, `gps` | 400; 3 in 1,000 and at least 5 | totals, including clusters, ridge and spur |
| `seed` | 1 | draws the layout, and is the scenario's seed |
| `gps_pattern` | `spread` | or `random`, `bunched` (in the top 15% of the glacier), `tracks` (beside two straight lines) |
| `spacing_m`, `neighbours` | 45, none | the spacing, or the mean number of stakes within 90 m |
| `speed_m_per_day` | 1 | of the fastest stake |
| `traverses` | false | a zigzag three stakes wide in place of full cover |
| `planting_s` | 0 | how long planting takes, from the top down |
| `clusters`, `cluster_neighbours` | none, 110 | the clusters' sizes, and the most neighbours that a stake in one has |
| `ridge`, `spur`, `late_gps_s` | 0, 0, none | their sizes, and when their off-axis GPS stakes are planted |
| `storm` | 0 | how many of the fastest stakes form the group `storm` |
| `crevasse_m_per_day` | 0 | the opening rate at the middle of one crevasse across the flow |

A glacier narrower than 2.4 km stands for the core of a wide one: its margins keep moving, so that its strain rates stay
those of the full size.

### Many scenarios at once

Run these from the checkout. Both exit 1 on a failure, and print the command that replays it.

| command | runs |
| --- | --- |
| `python -m benchmarks.campaign --seeds 1-200` | For each seed, a fresh layout of 150 to 400 stakes with one or two episodes of overlapping crashes, crash loops, empty and old disks, pauses, partitions, silence, heavy loss, GPS outages and surges. Two in five start during the cold start. `--stakes` sets the size and `--engine processes` makes the faults real. |
| `python -m benchmarks.realworld --seed 7` | Hardware 30% worse than its data sheet, 15% blocked links, collisions, 6 and 8 neighbours, traverses, bunched GPS, GPS on tracks, and a 120-day season. With `--data`, also measured UWB errors, a real mesh's readings and the Aletsch Glacier. A case passes if the promises hold and 85% of the stakes that the central solve places within 2.5 m end usable. |
