# One wrong receiver among few

Entry: H12

**Found by** the benchmarks; [protection-levels.md](protection-levels.md) has the cause and earlier attempts. **Partly mended, and still open.**

| 50 rounds of seven layouts that broke `honest` | still break | open share of six sound surveys |
| --- | --- | --- |
| as it was | 7 | 0.778 |
| twice the doubt, and higher odds of an error | 3 | 0.652, and a receiver on one link closes its survey |
| **four times the part of the doubt that has evidence** | 4 | 0.764 |

Seeds 3003, 1072 and 3036 broke in all three, from their first ten or twenty rounds. These layouts were known to break, and I drew no fresh ones.

## Fresh layouts

Of seeds 4000 to 4159, cut to 45 rounds, 3 broke `honest`. Two had one round at 89%, with central odds of 10 or less. In seed 4002 the GPS stake itself misled for 11 rounds:
its own region took the doubt only at its next stamp, though the evidence had come ten rounds before. It now takes it at once, with the part of the protection level that the misfit speaks for.

Giving its own region the whole protection level also ends the misleading stake of seed 1072, but closes a sound GPS stake that hangs on one link. Two smaller parts of it left seed 1072 as it was.
Seeds 1072 and 3036 still cover 63 and 65%, and seed 3003 has two rounds at 83%.

## The hand that fits better

Seed 1072 was not a weak test. Its three receivers are nearly in line, and the error bends them into their own mirror image. The protection level was taken in the hand that fitted better, where nothing is amiss,
while the stakes held a lobe for each hand. So the true lobe had no doubt. The level is now the larger of the two hands', unless one is over 300 times less likely. Seed 1072 then covers 99% at worst.
Of 30 fresh sound surveys with three or four receivers, 28 kept their open share, and two with three lost most of it: the mean fell from 0.69 to 0.67.

**Still open.** In seeds 3036 and 3038 the error is 6 to 7 m, along a direction in which the baselines are good to 5 m or worse, and the evidence leans towards "sound". Most sound receivers among three have such a direction,
so regions that held it would close most of those surveys.

**Test.** `test_bad_receivers.py::test_regions_hold_the_error_of_one_receiver_among_few`, where seed 3036 is expected to fail, and `test_integrity.py::test_an_error_that_makes_the_wrong_hand_fit...`.

## Every account that cannot be ruled out

Three more causes, each traced in the verdicts of the GPS stakes.

| survey | cause | now |
| --- | --- | --- |
| `three-in-line` (44% coverage) | the middle receiver saw the misfit and doubted itself. The wrong one, at an end, had poor baselines and saw nothing | among three, a doubt passes to the receivers that face shorter sides, in the ratio of the sides |
| seed 3003 (84%) | the first verdict rested on the first baselines: 0.4 m of doubt, and 5.9 m a round later | among few, a fix counts as checked from its second verdict with witnesses |
| seeds 3036 and 3038 (69 and 85%) | an error that could not be ruled out got a fifth of its protection level | the prior odds of a subtle error are 0.3 among three and 0.1 among four, where they were 0.1 and 0.03 |

Those four now cover 96% or more in every round. For a harder test I drew 40 fresh layouts of 110 stakes, and turned each error across the line to the other receivers, where it shows least. Runs last 30 rounds.

| prior odds among three | break, of 20 with three receivers | usable at the end, in 8 sound surveys with three |
| --- | --- | --- |
| as it was | 2 | 0.78 |
| 0.1, with the first two changes | 2 | 0.77 |
| **0.3** | 1 | 0.48 |
| 0.8 | that one still has 89%; I ran no other | 0.36 |

Among four, one of 20 broke (85%), and has 99% now. Eight sound surveys with four went from 0.94 to 0.92 usable.

**Cost.** Sound surveys with three receivers lose about a third of their open ground, and three of the eight close wholly, where one nearly did before. A sound receiver that the others place no better than to 5 m has the very inputs of one that is 6 m off.

**A slip of mine.** The new odds and the passed doubt also applied while baselines to a further receiver were on their way. Those doubts were soon revised, each revision cost a flood, and a late start on a lean budget took 19.0 rounds to map, against 18.1 before (36 draws).
A test's draw went from 25 rounds to 27, and failed. Both now apply only once a stake has baselines to all the receivers that it knows, and those are three. It took three steps to find all of that, and only the last brought the draw back to 25. That test has no margin.

**Still open.** In the layout that is left, two receivers stand 50 m apart, and the third's error of 10 m only turns the survey about them. That fix fits all other evidence, as it would among two receivers.
`unchecked-receiver` in `test_known_misses.py` is an expected failure. Seeds 3003 and 3036 are plain tests, and `three-in-line` is in `test_awkward_ground.py`.

## Caution only for a grave error

**Found by** CI: four tests failed on sound surveys with three or four receivers. Bisecting put two on the higher odds above. The other two passed until a later redraw, and pass with the former odds.
The threefold odds applied to every receiver, whatever the size of the error in question.

| test's survey | the doubt that closed it | rested on |
| --- | --- | --- |
| four receivers, in a thin mesh or with rare ranges | 1.2 to 2.2 m on most receivers | loose baselines alone: χ² under 1 |
| four, after a restart | 2.7 m on a receiver that was 0.5 m off | a chance misfit of 2.6 m, counted twice |
| three, campaign seed 100003 | 2.2 m on the middle one, passed to an end as 2.9 m | a chance misfit of 1.6 m, counted three times |

In the layouts among four that need the higher odds, the misfit shows 3.6 to 5 m. So the higher odds, and the keener misfit of few receivers, now set in between 2.5 and 3.5 m (`integrity._gravity`).
Among four, that size is the error that the misfit shows. Among three, it includes what the geometry could hide: seeds 3036 and 3038 show a χ² under 1, as sound receivers do.

Fresh layouts of 110 stakes, 30 rounds each: 12 sound ones and 24 with an error in its least visible direction, for each number of receivers. I chose the rule on these.

| | sound, usable at the end: three, four | break `honest`: three, four | seeds 3036 and 3038 |
| --- | --- | --- | --- |
| the former odds, and no passed doubt | 0.88, 0.94 | 0, 2 | 70%, 83% |
| threefold odds for all | 0.71, 0.92 | 0, 0 | 97%, 99% |
| those, with the doubt falling as the square of the probability | 0.81, 0.94 | 0, 2 | 83%, holds |
| by the shown error alone, among three too | 0.87, 0.93 | 0, 0 | 73%, 83% |
| **as above** | 0.74, 0.94 | 0, 0 | 94%, 99% |

The eight earlier sound surveys with three, on which I chose nothing, end 0.66 usable, and one closes wholly. Among four the cost is gone. Of 40 draws of the restart, 2 closed a stake while the keener misfit still applied to slight errors, and none does now.

**Still open.** Among three, most of the cost stays, and I found no way round it. The wrong receiver of seed 3038 and the sound ones of seed 6004 have the same misfit and the same deviations.
I kept the doubt, since a region that misses is worse than closed ground.

**Test.** The four that failed, and in `test_integrity.py`, `test_a_misfit_that_noise_can_feign...` and `test_loose_baselines_that_fit...`.
