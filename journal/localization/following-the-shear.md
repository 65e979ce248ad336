# Following the shear

## Problem

`frostmark` broke `recovery` on three fresh seeds of five (5301, 5342, 5344), and `storm` on 5304. The storm's stakes kept one shared shift
against the flow. On 5342 their median error was 0.53 m before the storm, 0.74 m sixty rounds after it, and still 0.74 m an hour later.
No small survey showed it. We suspected the tie point's threshold and the count of young rounds. Both guesses were wrong.

## Finding it

A map of the error showed the fast ice lagging behind its margins, where many receivers stand. So the mesh had the shape of some hours before.
To see why, I cut the storm's part out of seed 5342 (6,057 stakes), had each stake dump its mesh position, ranges and tie point, and swapped one part
at a time for an ideal one. *Lag* is the slope of the ranges' errors against their true rates. There were two causes, each big enough to break the promise.

### 1. The ranges lagged by 3.7 hours

In four hours a link in the storm changes by 3 cm, and one result has 20 cm of noise. So each link rightly found that nothing had happened, and only 29% had a reading
dated after the storm at round 418. But 40 links in a row change by over a metre. **The mesh averages the links' noise away, and adds up their lags.** An estimate that
is best for one link is wrong for the mesh.

A linear model of one link gave the choices. The prior is on a link's rate, as a share of the speed bound.

| prior | an early reading when the trend is vaguer than | lag (h) and noise (m) at round 415, after the storm | the same without a storm | readings in a day |
| --- | --- | --- | --- | --- |
| 0.05 | never | 2.5, 0.16 | 1.7, 0.13 | 7.8 |
| 0.05 | 0.15 m | 1.1, 0.13 | 0.8, 0.10 | 9.0 |
| 0.1 | 0.2 m | 0.3, 0.13 | 0.3, 0.12 | 8.8 |
| **0.15** | **0.2 m** | 0.2, 0.15 | 0.3, 0.18 | 9.0 |
| 0.15 | 0.25 m | 0.3, 0.22 | 0.2, 0.16 | 8.0 |

I began with 0.1, and the figures below have it until [the small storms](#the-small-storms). A result after a pause is a reading by itself, since a mean across the pause would date from its middle. The real links then lag by 0.7 h; outages account for some of the rest. Crowds have
no room for early readings, and still lag. They are stiff and small, so it matters little.

The wider prior made false departures from the trend, and each bred the next: up to 25 readings in 2.5 days on a steady link. The tolerance is now at least 1.5 of the trend's
own deviations, which gave 11 in 66 of 72 runs, and 19 at most.

By itself this mended 5301 and 5344. It took 5342 from 0.741 to 0.678 m (limit 0.630), and `storm` from 0.596 to 0.553 (0.547).

### 2. A sleeping mesh did not bend

With those ranges, a central solve had 0.54 m at round 415 and the mesh 0.65. Carrying more momentum changed nothing (0.67), which pointed outside the storm. A settled stake lost 40% of its momentum in a
round and stepped once in seven. That is plain diffusion, with a time constant of over a day at this size. So it was never only a fault of storms:

| median error (m) of the same stakes with no storm, at round | 115 | 240 | 360 | 480 | 595 | bytes an hour |
| --- | --- | --- | --- | --- | --- | --- |
| central solve of the stakes' ranges | 0.56 | 0.52 | 0.46 | 0.46 | 0.45 | |
| asleep, with the brake | 0.56 | 0.69 | 0.72 | 0.74 | 0.66 | 3,773 |
| momentum kept, less 0.6% a round | 0.58 | 0.62 | 0.54 | 0.54 | 0.48 | 3,937 |
| less 1.5% a round | 0.55 | 0.63 | 0.58 | 0.56 | 0.47 | 3,844 |
| **as built** | 0.57 | 0.61 | 0.55 | 0.55 | 0.48 | 4,044 |

[Sleep was measured](../engines/sleeping-between-beats.md) on 500 stakes, where no bend is long enough to show this.

## What was built

A settled mesh is now a young one in slow motion, and its momentum is the pace at which the ice bends it. That needed four things.

- **Each belief is dated by its arrival**, and carried to the present at the hearer's momentum. The step used to assume half a round, and [the true 0.56 was a hidden drag](a-livelier-mesh.md).
- **A stake follows its [aggregate](what-closes-hard-ground.md).** That damps ripples and leaves a common motion alone.
- **Particles keep the brake.** No ice moves them. With their momentum kept too, the reach on 3,000 stakes rose by 7 to 10%.
- **A stake that settles keeps 15% of its momentum.** Its rare steps could not stop the rest.

A young stake then carries more of each step, as far as its links allow. Each row is the storm's cut, and the medians of `hard_ground` on four and eight seeds.

| carried; resistance | error before; after the storm (m) | settled bytes an hour, slow ice | open share with six neighbours |
| --- | --- | --- | --- |
| 0.6; 0.02, with the hidden drag and the brake | 0.56; 0.63 | 2,354 | 0.319 |
| never settling | 0.53; 0.64 | | |
| 0.6; 0.02 | 0.61; 0.60 | 2,530 | 0.298 |
| 0.6; 0.045 | 0.55; 0.66 | 2,514 | 0.323 |
| 0.85, settled too; 0.045 | 0.56; 0.58 | 2,869 | 0.291 |
| 1.1, settled too; 0.045 | 0.60; 0.60 | 5,009 | 0.197 |
| 0.08 for each link, and 0.45 once settled; 0.045 | 0.59; 0.63 | 2,514 | 0.334 |

Single runs differ by about 0.03 m, so the middle column shows little more than that all of these are near the central solve.

## Small surveys rang

The last row (commit fc48a52) missed `recovery` in 13 of 120 campaign seeds, where the code before had missed 4. Critical damping goes with a bend's frequency, and the longest bend that matters
is the anchors' spacing. So the resistance rises as the anchors get nearer than nine radio ranges, and the settled drag as the fourth power of that. On seeds 6001 to 6096:

| | misses of `recovery` | error 51 to 60 rounds after an episode (m) | deviation of its change from before (m) |
| --- | --- | --- | --- |
| the new ranges alone | 6 | 0.483 | 0.085 |
| the same with the old prior | 4 | 0.477 | 0.080 |
| settled drag as the square | 7 | 0.487 | 0.098 |
| and tie points sent at 0.1 m, not 0.25 | 4 | 0.478 | 0.085 |
| as the fourth power | 5 | 0.480 | 0.087 |
| **and tie points at 0.1 m** | 2 | 0.477 | 0.083 |

Counts this small cannot rank the rows. They show that small surveys are no worse than before. The threshold as built is 0.16 m: at 0.12, traffic after a storm
stayed 1.26 to 1.27 times calm, and at 0.16 it is 1.16 to 1.18. A small mesh also carries less of a step, and only of a small one.

The price in a large survey is that its first bend rings for longer. At round 115 the error outside the storm was 0.55 to 0.57 m on three seeds, where it had been 0.51 to 0.52 on two of them.

I first took the drag off the momentum itself. A stake in steady motion then moves by more than its momentum, so each link in an outage became a brake. A unit test caught it.

## What a livelier mesh uncovered

The test of radios that turn 3 m short began to miss `recovery`. It had passed only in the ten rounds before the fault took hold: the old code too ended at 0.85 m, from 0.39.
One of the radios was on a GPS stake at a corner, where short ranges fit a place further in. Only their past shows the fault.

| six seeds of 250 stakes | error of that seed at round 99 (m) | worst of the six at round 60 (m) | misses of `recovery` |
| --- | --- | --- | --- |
| the livelier mesh | 0.78 | 0.73 | 1 |
| a stake whose ranges have jumped alike doubts its radio at once, and loosens its tie point | 0.56 | 0.71 | 2 |
| **and a peer whose link has jumped, while the others hold, is not heard meanwhile** | 0.63 | 0.65 | 0 |

That seed still ends 0.2 m above where it began, with one receiver fewer.

## The small storms

The test of `storm-partition-small` then missed `recovery` by 0.01 m. On 24 other seeds of the small storms, the storm's stakes still had a scar. The edge of a short surge
is a step of 0.3 m, which is again within each link's noise.

| | their error before; 51 to 60 rounds after (m) | misses of 24 | |
| --- | --- | --- | --- |
| release 0.6.0 | 0.621; 0.648 | 6 | |
| before this work (e527d53) | 0.643; 0.767 | 11 | |
| prior 0.1 | 0.635; 0.706 | 9 | |
| and a step of the ice allowed in each pause (606168d) | 0.635; 0.696 | 9 | |
| and a heartbeat twice as quick | 0.635; 0.677 | 9 | |
| prior 0.15, and a reading at 0.14 m (ac4d2b6) | 0.632; 0.634 | 8 | 21 readings a link in 2.5 days, against 11 |
| prior 0.15, at 0.17 m | 0.636; 0.651 | 5 | 15 readings |
| prior 0.125 | 0.635; 0.673 | 7 | |
| **prior 0.15** | 0.636; 0.664 | 7 | |
| prior 0.2 | 0.631; 0.669 | 7 | |

Changes to the receivers' filter, and to how soon beacons and tie points are passed on, moved none of this by more than chance. So about three small storms in ten still miss `recovery`.

Every wider prior then failed the test of traffic two hours after a storm, at 1.25 to 1.33 times calm. Tie points were the largest excess, but thinning them thinned the calm too, and the ratio stayed.
The rest was patches. A storm puts them all in step, and each waited exactly 120 rounds for its next rebuild. The wait is now spread from 120 to 345 rounds.

These tests have one seed each and thin margins. I ran them on about a dozen variants, and most failed one or another. The one that was kept is among the best on the other seeds, but its pass is partly luck.

The outside audit then found three breaches of `honest` in 13 runs, and [two of them are worse with the wider prior](../checking/auditing-cuts-and-handhelds.md). None is traced. The 300 campaign seeds had none.

At full size, four fresh seeds of `frostmark` and one of `storm` keep every promise. `storm` 5304 was last run, cut down, on an earlier build, and still missed narrowly.

## The largest scars

Five of the campaign's largest scars (seeds 6083, 6129, 6149, 6236, 6281) did not shrink. In three, every disk is emptied at once. The survey then starts again from other fixes and other ranges, and
is another draw of the same error, which can be better or worse. In the others a receiver loses its disk or all are off for 37 rounds. No change to the mesh brings those fixes back.

## Velocity

The same dump showed stakes publishing 5.0 m a day where the ice did 11.6, so their silent regions grew at 23.8 of a possible 25. Each receiver's filter draws its velocity towards zero, and a mean of six kept
that bias. `gnss/flow.py` takes the priors off and puts one on their best mean. On six layouts, with twelve fixes:

| | speed (m a day) | growth | hours open of four |
| --- | --- | --- | --- |
| the position's weights | 7.0 | 20.9 | 3.24 |
| weights of its own | 6.7 | 21.0 | 3.23 |
| **and one prior** | 8.2 | 19.6 | 3.43 |
| the same with ten anchors | 7.7 | 19.8 | 3.39 |

Chance then gave slow ice a heading too often, and `return-after-surge` fell to 69% coverage. A velocity now needs two deviations, not 1.5, which gives back part of the gain.
Two hours of fixes hold little more: each receiver's velocity has 6 m a day of noise.

## What is left

The campaign's mean scar is 0.013 m, and 21 of 300 seeds (12001 to 12300) miss `recovery`, where 13 of 300 others did before.
The mean scar was 0.0006 m on those others, so this may be a real price of noisier ranges in small surveys.
A prior that grows with the survey's size is the next thing to try.

Each miss, with its scar in metres: 12003 (0.025), 12008 (0.103), 12011 (0.056), 12033 (0.079), 12041 (−0.032), 12054 (0.093), 12070 (0.028), 12080 (0.200), 12128 (0.029), 12134 (0.046), 12160 (0.059),
12165 (0.148), 12171 (0.132), 12179 (0.170), 12200 (0.195), 12223 (0.117), 12242 (0.056), 12245 (0.090), 12256 (0.063), 12266 (−0.102) and 12273 (0.004).
