# What goes wrong only after a long time

## Problem

A 120-day season ended with 83% of its stakes usable on one seed (812), against a goal of 85%. Coverage was 100% and the median error 0.8 m, so the
regions were too wide. I expected the mesh's lag behind the shear, and had planned to tune how hard a mode is pulled to its landmarks. Printing the
parts of the region showed three other causes, and no tuning was needed.

## 1. Slack that closed the ground

A stake trims its slack so that its reach is 4.9 m. With six-hour rounds the region then grows by 0.6 m before the next one, and is unusable for most
of its life. The trim now allows for one round's growth. The least slack, 3.4 standard deviations, is unchanged.

| season, 600 stakes | seed 812 | seed 813 |
| --- | --- | --- |
| usable at the end, before | 83.5% | 96% |
| after | 99.5% | 100% |

## 2. Each world's mesh floated away

The standard deviation still rose late in that run while the misfit fell, so the particles were getting noisier than the stakes. I ran longer.

| 300 stakes, medians | round 100 | 400 | 900 |
| --- | --- | --- | --- |
| season: largest particle in the mesh (m) | 11 | 42 | 105 |
| its misfit | 0.80 | 0.68 | 0.42 |
| with the tether: largest particle (m) | 10 | 14 | 15 |
| its misfit | 0.80 | 0.82 | 0.81 |

The mesh floats in every world, and any steady force moves it: here the pull towards the landmarks. Kriging takes the offset out again, but particles go
on air in 8 bits of the largest one, so at 105 m they are rounded to 0.8 m. With one-minute rounds on fast ice it took 5,000 rounds to reach 16 to 44 m.

| option | verdict |
| --- | --- |
| send particles modulo a fixed step | Not built. A newcomer and an anchor both need the whole value. |
| a spring on the particle | Not built. It would shrink a belief that is really wide. |
| a spring on the GPS correction | Not built. In a partition the correction is stale, so the force would never end. |
| a spring on the smaller of the two, beyond 6 m | Kept. At the default round it hardly acts in the first 1,000 rounds. |

## 3. The flow turned the mesh

With the tether the season got worse, not better: 11% usable at round 1,400. Ranges hold the mesh's shape but not its heading, and sheared ice turns
under it. The kriging allowed for a turn of 0.001 rad, and took the rest for an unexplained slope. It now fits the turn first, and if that is beyond
chance, takes it out of the slope and lets the weights undo it.

| median standard deviation (m), 300 stakes | at the start | tether alone | and the turn |
| --- | --- | --- | --- |
| season, seed 812, round 900 | 0.44 | 0.90 | 0.49 |
| season, seed 813, round 900 | 0.39 | 1.06 | 0.42 |
| 14 m/day, one-minute rounds, round 3,000 | 0.44 | 0.86 | 0.43 |

Four six-hour storms on 800 stakes gave the same figures with and without it. There is a price: weights that undo any turn also undo any scale, and so
lean harder on the receivers. In the last row the median error rose from 0.57 to 0.72 m, with a worst coverage of 99.7%.

## A weaker pull, not taken

With the faster mesh I tried a pull that reaches a half at 1.2 m of ice a round, not 0.35 m. On 13 surveys with rounds of five minutes to six hours and a
silence of 50 rounds, median error fell by 4% and reach by 8%. But three broke `recovery` against one, since the mesh then sheds a storm's shear alone.

I feared that a badly tied GPS stake could pass for a turn, and tried limiting the turn to what the ice has had time for. On eight hard surveys with six
neighbours it changed nothing that mattered (mean worst coverage 94.6% against 94.7%), so I left it out.

## 4. Nothing turned the mesh back

Undoing the turn was not enough. A test of refills ran 13 stakes on one-minute rounds for 16 days. Their mesh ended 120° from the world, and all lost their places. Another broke `honest` after 80 days.
The flow turns a mesh slowly. One run turned by 0.1 rad within a day, and my guess is a link that pushed one way during an outage.

| option | verdict |
| --- | --- |
| make every step indifferent to the heading | Not built. Images, particles, regions and the saved place would all need turning. |
| draw the mesh back to the world, shift included | Not built. It would ride with the ice, and its anchors would always be stale. |
| turn each stake back by a fixed share of the turn | Not built. What holds 13 stakes would bend a glacier by metres, since each stake fits a slightly different turn. |
| a nudge that falls with the square of the distance to the GPS stakes | Kept (`heading.py`). Small meshes turn fast and are stiff; large ones hardly feel it. |

| 13 stakes, largest turn (rad) | without | with |
| --- | --- | --- |
| 8 days, four seeds | 0.001, 0.014, 0.017, 0.187 | 0.001, 0.005, 0.007, 0.007 |
| 20 days, the last of those seeds | 0.206; 94.2% usable | 0.009; 98.8% usable |
| 100 days, two seeds | not run | 0.001, 0.010; every promise held |

All but the first seed ran with [a rule that kept fewer readings](../readings/readings-that-pile-up.md), since taken out.
