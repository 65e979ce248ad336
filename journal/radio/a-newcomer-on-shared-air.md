# A newcomer on shared air

**Problem.** Where frames collide nothing sprinted, so a stake that was planted among settled ones waited about ten minutes for its place. The target is two.

**Design.** The air has room for one sprint, though not for a district's. So a stake that is planted after the survey's start sprints until it hears a crowd, or three other newcomers.
Quick wakes are jittered. About twenty neighbours hear it, and half of them cannot range it. Each greets it with one frame, and then only answers.
One that gets a link says its belief, beacons and tie points again, in one frame a wake.

Six stakes were planted one by one among 64, from round 190, with `frostmark-field`'s hardware on mains. These are the seconds until each was within 5 m, on seed 1. The sixth never was, in most runs, before the record ended.

| | the first five | median of six |
| --- | --- | --- |
| no sprint | 537, 693, 561, 667, 822 | 680 |
| a sprint, in which neighbours send only beliefs, beacons and tie points | 291, 236, 221, 196, 636 | 264 |
| they send all their records | 291, 933, 179, 354, 885 | 324 |
| the second row, once [a lone belief is kept](a-net-on-batteries.md) | 291, 270, 179, 721, 932 | 506 |
| **and a link that comes late begins the welcome again** | 218, 459, 252, 296, 320 | 308 |

The last four rows differ by no more than a redraw. I kept the last, since the long waits that I traced were of links that came after a neighbour had gone back to sleep.

**The target is missed.** Neighbours wake in their own turns, up to 70 s after the first hello. The first link came after 50 to 100 s, and three after about 120.
A settled neighbour had only 100 to 350 bytes in hand, and six anchors' records take 400. The newcomer has about 8 bytes a second, and a bare frame costs 35.
Waking neighbours at a tick, and a newcomer that names the records which it lacks, would be the next steps. On batteries there is still no such sprint.

**Tests:** `tests/stake/schedule/test_sprint.py`.
