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
