# Mirrors behind a neck

## Problem

A strip between two GPS stakes is easy: the landmark fit has two images, and both are published. A spur behind a collinear
neck gets no vectors, because its patches cannot be aligned across the neck. It must still publish two tight lobes, and
become usable when one GPS stake decides its side.

## What is possible

A neck is also a hinge. The central solve, started on the true side, gives the bound. A lobe is tight if its semi-axis is at
most a quarter of the distance between the images. Three seeds of each shape; the neck is 60 m long unless it says otherwise.

| spur | median σ | tight at 2.45 σ | at 3.4 σ | at 4.5 σ |
| --- | --- | --- | --- | --- |
| built-in, 60 stakes, neck of 7 | 6.7-7.1 m | 100% | 87-89% | 81-82% |
| built-in, 300 stakes | 13-15 m | 96-98% | 89-92% | 79-86% |
| neck of 3 | 8-12 m | 80-91% | 74-80% | 57-73% |
| neck of 10 | 6.2-6.8 m | 98-100% | 89-95% | 80-84% |
| single file of 6, 25 m apart | 108-155 m | 0% | 0% | 0% |

The whole spur turns as one, so an exact 95% region (2.45 σ) would lose all of it in some runs. Stakes publish 4 to 4.5 σ, and at
that size even the central solve misses the benchmark's 90%. A long single file has no tight lobes at any size. With one GPS
stake off the axis, the central solve places about 90% of a built-in spur within 2.5 m.

## First design: rings, stake by stake

The spur was placed from the neighbours' rings, and carried two modes all the way. Figures are from `ridge-small`.

| rule | result |
| --- | --- |
| Drop a peak that is e⁻⁷ less likely | The spur chose a side by noise: coverage 56%, and 8% in its worst round. |
| Drop a peak only for gross misses (ranges widened by 2.7 m) | Two modes. But one lying stake flipped all 53 distinct stakes, on two seeds of three. |
| Near peers with two modes, forgive one or two peers' word | No flips, but spurious peaks stalled the growth: lobes of 500 to 700 m. |
| The same, stopping once two peaks are found | Growth resumed, and so did the flips. |
| Never go to one mode while most peers have two | Stakes kept two modes, *both on the wrong side*: 13% held both images on one seed with no liar. |
| Add a margin of a fifth of the road to GPS | Still 36%, and no lobe was tight. |
| **Make the second mode by reflection** | Without a liar, `honest` held on all six seeds. No stake was ever on the wrong side alone, with a liar or without. |

I kept tuning thresholds for four attempts before plotting the modes. The plot showed the real fault: a stake 7 m off the axis
merges its modes and settles on one side, and the stakes beyond it, with only two or three placed peers, find two peaks that are
a local flip and not the two worlds.

Making the second mode by reflection was honest, with margins that grew with the road to GPS. But at most 53% of the stakes had
tight lobes, some shed the wrong side late, and the spur ended unusable. It is at commit fd6b3f9.

## Options for a rigid spur

| option | why, or why not |
| --- | --- |
| Carry the vectors over, flagged as known up to a reflection | Not built. The hinge turns all of them together, which the landmark fit cannot model, and the second image needs the axis as well. |
| Two neck stakes as landmarks | Not built. Their vectors share nearly all their error, and the fit would take it for independent. |
| Fit the patch to the neighbours' beliefs | Not built. The spur's beliefs would feed back into the neck, and a liar could bend the axis. |
| **Carry the frame's pose, once for each hand** | Needs no axis and no belief, and is one record of 28 bytes. Its error is one turn about a pivot and one shift, which is what a hinge does. |

A stake whose patch shares only a line with a peer's uses that peer's vectors to place the line in the world, and lays its own
patch along it both ways. Poses then pass along the same maps as vectors. Any vector that the stake has of its own is fitted to
each hand. One GPS stake rules a hand out and takes the play out of the hinge, so the spur becomes usable.

The first version gave 87-92% tight lobes on five seeds, a side decided within 8 rounds, and a spur all usable at the end. But it
claimed 0.84 of the central solve's σ while erring as much (1.02 against 1.01 of that σ), and 0.77-0.79 behind necks of three and
four. I had let the line's variance fall with the number of its stakes; they err together. With a constant factor, the claim is
0.97 to 1.10 of the central σ and the error 1.08 to 1.28 of it, where the central solve's own is 0.96 to 1.15 (30 seeds each of
five shapes). That cost about six points of tight lobes, and I took it.

## Lucky guesses, which were there all along

Running 200 necks, not a handful, showed vectors leaking over 7 of them. The spur then picks a side, is usable, and is wrong
half the time. A leak in round 4 is enough, since a vector is never taken back. Each began with one patch that held both sides.

| cause | change | leaks |
| --- | --- | --- |
| A stake on the axis splits the spur in two halves. Each would overlap the other if mirrored, so both passed for decided. | A part is decided only against parts that are tied to the first. | 2 of the same 200 |
| A stake with two links, misplaced, joined the sides. | Such a stake joins nothing. | 1 in 180, mostly the same necks; then 2 in 320 fresh ones |
| A blocked path pushed a neck stake with few links 5 to 9 m off the line. | Within 13 m of the line, such a stake joins nothing. | Both of those gone, and none in 75 fresh runs. One older leak, through a neck buckled by 4 m, remains |

My first fix also *moved* parts only against tied ones. Traverses then broke `honest` on 2 seeds of 20, against none before. Now
parts move as they did, and the new rule only adds doubt: none of 20. A band 1.7 times as wide for every stake took `sparse-6` from
0.176 to 0.167 on five seeds, and I left it out.

## Choice

Poses. Rings now reach only two hops from a stake that has landmarks or a pose, with one mode or two, so the margins for a bent
spur are gone. Open share on other layouts, before and after, on the same fresh seeds (700 stakes, but for `frostmark-small`):

| | seeds | before | after |
| --- | --- | --- | --- |
| plain | 5 | 0.907 | 0.906 |
| `frostmark-small` | 5 | 0.898 | 0.898 |
| 6 neighbours | 10 | 0.215 | 0.218 |
| 8 neighbours | 10 | 0.789 | 0.791 |
| traverses | 15 | 0.758 | 0.757 |

Poses hardly arise there: under 0.1% of the stake-rounds. The spur's figures are in
[defence-against-mirrors.md](defence-against-mirrors.md).

## Can nine lobes in ten be tight?

Not by laying one line on another, which is how poses began; [solving the hinge](#solving-the-hinge) comes closer.
Over 295 runs of `ridge-small` the far end of the spur was turned by 24 mrad (root mean square), and the central
solve's by 22. Nine lobes in ten are tight only at a semi-axis of about 70 mrad, under three times the error. These are 200 fresh
seeds after 40 rounds, with the longer axis scaled afterwards. *Lost* counts runs with under 90% of the spur covered.

| region | median run, tight | runs with 90% tight | spur lost | its image lost, besides |
| --- | --- | --- | --- | --- |
| **as published, 4.5 σ** | 80% | 1% | 0 | 1 |
| 3.6 σ | 87% | 34% | 1 | 2 |
| 3.15 σ | 91% | 60% | 5 | 1 |
| 2.9 σ | 94% | 75% | 5 | 3 |
| central solve, 3.4 σ | 89% | 33% | 2 (0) | |
| central solve, 3 σ | 93% | 72% | 4 (1) | |
| central solve, exact 95% | 98% | 95% | 18 (3) | |

In brackets, the central ellipse is made as wide across as a stake's. That solve starts at the truth, so it never blames the wrong
link for a blocked path. Even so, no size gives it tight lobes in nine runs of ten without losing spurs. The slack stays. A spur of
300 does a little better: 85% tight, and 92% at 3.6 σ (24 seeds). Behind a neck of three, any cut loses images at once: 4 runs of
32 at 3.6 σ.

Giving up slack only where that makes a lobe tight would pass the benchmark and help nobody, so I did not try it.

| tried | result |
| --- | --- |
| Solve the neck's ranges jointly, with each side's patch as a rigid body | No gain: a median turn of 15.4 mrad against 13.9, on 298 necks. Not kept. |
| Eight crossings, not four; a third of the road for a loose one; weights by plain precision | The same error, 14.4 to 14.8 mrad against 14.7 (120 seeds). The last is 14% wider. Not kept. |
| Pass on a 5% change of a young pose's variance, round widths at a point that differs by stake, and weight parents by the cube of their precision | Far stakes no longer keep the first, loosest hinge: lobes 6% shorter on 20 seeds. Kept. |
| A crossing by way of a stake on the line counts as twice the road | On seed 14, four neck stakes with folded patches had outvoted the glacier's and turned the spur by 145 mrad. Kept. Counting it as four times the variance did the same, but widened lobes behind short necks. |
| Crossings that disagree loosen the pose, the outvoted too | On seed 159 they differed by 230 mrad, and the majority was 96 out. Kept, for scatter beyond the usual: all of it made lobes 15% longer. |
| Double the variance of the turn of the glacier's own patch | Its errors were 1.4 times its claim. Kept. It spends what the other changes had gained. |
| Keep an old pose for five rounds when a vector refutes both hands | A new GPS stake's first vector is wild in some runs. The kept images were then decided by that vector's length, and 22 stakes took the wrong side. Withdrawn. |

Together the kept changes leave the lobes as tight as before (80% on those 200 seeds, and 85% against 84% in a spur of 300). They
lost the spur in none of the 200 against one, which is within chance. In a spur of 300 they tipped one run of 24 the other way: a bent
tip, with 88% covered against 95%.

## Solving the hinge

I first asked whether the benchmark's 90% is fair. An exact solver had all the links, three readings of each, and the posterior summed
over which links are blocked. It published the shortest lobe that holds a given share of that posterior.

| share held | `ridge-small`, 200 seeds: median tight | runs with 90% tight | spur lost | `ridge`, 8 seeds: median tight | runs with 90% |
| --- | --- | --- | --- | --- | --- |
| 95% | 100% | 99% | 10 | 99% | 8 |
| 99.5% | 95% | 84% | 0 | 96% | 8 |
| 99.8% | 93% | 70% | 0 | 94% | 7 |
| 99.9% | 91% | 54% | 0 | 93% | 7 |
| 99.99% | 86% | 13% | 0 | 88% | 1 |

So the limit is within reach of an exact solver that loses a spur in a few hundred, and the test stays as it is.

A stake on the neck already holds the range lists of both sides, which is nearly all the evidence on the hinge. It now solves them
(`hinge.py`). Stakes whose lists it has are free, and those beyond are held where the patches have them. The earlier joint solve had
only the links of the shared stakes, and one patch for each side. These are the turn's errors at the far end, for both images, on seeds
6001 to 6200, with the longer axis scaled afterwards.

| | error, rms | over its claim | radius | median tight | runs with 90% | spur lost | dips, or image lost |
| --- | --- | --- | --- | --- | --- | --- | --- |
| line on line, as it was | 25.1 mrad | 1.10 | 4.5 σ | 80% | 1% | 1 | 1 |
| the same | | | 3.6 σ | 87% | 29% | 1 | 1 |
| solved, with later readings | 25.6 | 1.04 | 3.6 σ | 85% | 13% | 1 | 1 |
| the same | | | 3.2 σ | 89% | 44% | 3 | 1 |
| **and averaged over the neck's bend** | 22.6 | 0.97 | **3.6 σ** | 89% | 36% | 0 | 1 |
| the same | | | 3.4 σ | 91% | 51% | 0 | 1 |
| the same | | | 3.2 σ | 93% | 65% | 1 | 0 |

**The solve alone gained nothing**, though it was much nearer the exact answer (10 mrad from it, against 14). I had trusted that
distance, and it misled me: the old error was *negatively* correlated with it, so the old method knew something that the exact solver
did not. The neck is straight. Patches that hold it in either hand average its bends away, and I believe that is how the old method
used this. Known straightness takes the exact σ from 21.4 to 17.9 mrad.

A real neck need not be straight, so the solve does not assume it. It averages over bends of 0.05, 0.3, 1 and 3 m, by how well each
explains the ranges. On the bench, with 500 necks for each of eight bends from 0 to 2.5 m, the error was 0.82 to 1.02 of the claim.

| also tried, on 157 recorded necks | result |
| --- | --- |
| List the ranges again after their second and third readings | 4% less error. Kept. Poses are sent about 2.5 times as often in the first two hours. |
| Turn the glacier's tip about its own pivot, well inside the ice | The far end is the same, but stakes by the neck were 10 to 30% too sure when the tip had turned. Kept. |
| Hold the outer stakes half or twice as firmly; more crossings; other weights | No change. |
| Solve at stakes of the spur, which lack the glacier's lists | As good as a rule, but once 6 σ out. They count as second-hand, with twice the variance. |
| Check the tip's vectors against the mesh | The mesh turns with them: 70 mrad against 56 on seed 8. |

On seeds that no choice had seen, after 30 rounds and so before most later readings, at 3.6 σ:

| | runs | median tight | spur or image lost |
| --- | --- | --- | --- |
| `ridge-small`, seeds from 7001 | 140 | 86% | 0 |
| a neck whose stakes are 0.5 m off its line | 30 | 84% | 0 |
| a spur of 300, after 60 rounds | 10 | 90% | 0 |
| a neck of three (seeds as before; it was 60%) | 24 | 76% | 0 |

I kept 3.6 σ. At 3.2 σ two runs in three would pass, the test's seed among them, and those 340 runs lost one spur, as the old lobes did in 200. But
the glacier's tip turns by 55 to 85 mrad in about 1 run of 170 (below), and the smaller lobe has no room for that. I expect it to double the losses.

## Whose lobes are not tight

In 100 runs of `ridge-small`, 14.3% of the spur's stakes had no tight lobes at round 70. For 11.7% the central solve's lobe is not tight either, at the same
3.6 σ. They lie within about a sixth of their distance from the axis. For 1.9% only ours is too long, and for 1.5% only the central solve's. The other 0.6% have no pose or not two lobes.
Our σ is 0.99 of the central solve's, and our error 0.9 of our σ. Solving every link within 330 m of the neck at once, with the same averaging over blocked paths and
bends, would shorten the lobes by 5%. The test's seed needs about a fifth.

| central solve, 1,000 layouts | median tight | runs with 90% tight | spur lost | the test's seed |
| --- | --- | --- | --- | --- |
| exact 95%, 2.45 σ | 98% | 94% | 23 | 98% |
| 2.8 σ | 95% | 86% | 9 | 93% |
| 3 σ | 93% | 76% | 6 | 89% |
| 3.3 σ | 89% | 49% | 4 | 85% |
| 3.6 σ, as published | 87% | 23% | 3 | 85% |

Only its error along the swing counts there, which favours it. So the central solve can meet the limit, but only by losing the spur three to eight times as often.
The gap is the slack and not the estimate. The slack stays, and so does the test.

One fault did show. The 16 draws of a pose's shift and turn had a correlation of 0.2, so a lobe was up to a tenth shorter or longer than its pose said, by its compass
bearing. They are now uncorrelated. The median run stayed at 87% tight. Seed 96 held both images at 95% of its spur, and at 82% before.

## Widening behind a loose tip

To see rare turns, I put about five short spurs round each glacier. Of 619, two were lost, turned by about 300 mrad, and one more turned by 150. All three hung on tips that their own
landmarks left looser than 20 mrad, where the median is 7. Only six tips were that loose.

| the tip's variance, times | the two lost spurs, in σ | cost |
| --- | --- | --- |
| **1.5, as it was** | 5.7, 5.7 | |
| 1 + (σ / 9 mrad)² | 6.2, 4.1 | the median lobe is 4% longer |
| (σ / 10 mrad)⁴, at least 1.5 | 4.3, 3.5 | 3 runs of `ridge-small` in 100 fall from about 68% tight to 30% or less |

On 753 fresh spurs the last rule had nothing to save: none was lost with it, nor without it among the doubtful ones that I ran again. I withdrew both. The loss is 2 in 1,372,
and the central solve's 3 in 1,000. Seeds 8 and 6143 are still turned, but stay inside their lobes, at 3.0 and 3.4 σ.

## A neck that kept neither side

Every choice above was made on small surveys. With the full ridge's own ids, cut down to the glacier near the neck, 5 layouts of 12 gave the spur no pose at all. It published discs.

A stake on the neck keeps the side that holds its first peer off the line, and peers are in the order of their tags. In the full ridge the first is the glacier's stake 4 m off the
axis. That is off some of the lines through the neck, which gave up the spur, and on others, which gave up the glacier. A patch of only the line gets a pose, and cannot pass it on.
A peer within 13 m of a line of four stakes or more no longer chooses the side that stays. Of 84 patches on those necks, 61 held only the line before and 11 after.

| the full ridge's spur, 70 rounds | runs | no pose | median tight | runs with 90% tight | either image lost |
| --- | --- | --- | --- | --- | --- |
| before | 12 | 5 | 84% | 4 | 0 |
| after: those five, and one more | 6 | 0 | 91% | 5 | 0 |
| after: fresh seeds | 10 | 0 | 91% | 8 | 0 |

Fifty runs of `ridge-small` were as tight as their central solves, at 86%. The runs after the change had the rule for lines of any number of stakes. That took the open share of
22 sparse, traverse and plain runs from 0.391 to 0.390, but made one test's patch keep a lone tip and give up the rest. With four or more, the necks' patches are the same.

## A vector that outlived its source

Seed 8013 lost its whole spur with no liar, and ended 97 m out while claiming 4 m. The spur was not turned but mirrored, in a line at 30° to the neck. In round 6
two vectors had crossed the neck, which they can only do through a folded patch. Their source took them back a round later. They should then have counted
up to their limit and died, but their road stood at 734 m from round 36 to the end. One stake still held an offer that its peer had long since raised, most likely
across a link in an outage. The right pose was there from round 10, and the two vectors refuted it.

I did not let offers expire, because a storm would then cost every stake behind it its landmarks. Two vectors cannot check each other, so a stake whose pose
they refute now publishes neither, and forgets its offers. That seed keeps every promise, with a worst coverage of 97%. Three such vectors would still be believed.

## What still fails

- **Three small runs in four miss the benchmark's 90%**, most by a few stakes. So does the central solve at the same slack.
- **A patch in the glacier's tip blames the wrong link** for a blocked path, two hops from the neck. The tip's vectors then turn by 55 to
  85 mrad while claiming 10 to 20, and the spur turns with them (seeds 8, 6062 and 6143, of about 500). The neck's lists cannot show it, and
  [widening](#widening-behind-a-loose-tip) did not pay.
- **A blocked path that nothing checks turns the hinge.** Behind a neck of three, one stake sets the direction: with line on line, in 3 runs
  of 135 the spur was 10 to 30 σ out, which breaks `honest`. The solved hinge has had too few such runs to say that it is rid of that.
- **A wild first vector** from a newly planted GPS stake refutes both hands for a few rounds. The spur falls back on discs and rings,
  and in about 2 runs of 100 a few stakes stand on the wrong side for a round or two.
- **No pose crosses** a long single file, or a neck whose glacier side has no patches or too few landmarks (2 to 4% of layouts). The spur then publishes
  discs, sheds its image late, and stays unusable until three landmarks reach it.
- **A neck that loses its disks** measures the hinge anew. The spur's error changes by chance, and once in six runs that missed
  `recovery`'s 10% for the episode's stakes (2.2 m against a limit of 1.8 m).
