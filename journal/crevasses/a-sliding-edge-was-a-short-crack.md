# An edge that only slid was listed as a short crack

Entry: page-5

**Found by** an independent tester (a model). The tutorial's season listed four false crevasses of up to 3.7 m, each for half a day.

**Cause.** All lay where the surge's edge meets the rock. The flow is fitted as smooth, so an edge along which the ice slides is left over, and the best of many short cracks took up a piece of it.
Three had two links across, near a tip, so a few centimetres a day were scaled up fourfold.

**Fix.** A short line has a rival: the straight, sliding edge that explains most, of every split of its stakes at 24 angles. If that explains more than the crack does, and under half of the opening is left beside it, the crack is dropped.
Asking for three links across was not taken: a false line on day 11 had five, and a true one on a traverse may have two.

**Result.** Of the five half-days from day 8 to 35 that listed a false line, one is left. It reads 0.00 m (0 to 0.27), on day 20.5.
Beside that edge, replanted stakes still gave a faint false line in 2 of 12 answers.

**Test.** `test_an_edge_that_only_slides_is_no_crevasse_where_it_meets_a_rock`, of whose eight seeds four failed before.

**Cost.** None showed. `python -m benchmarks.field_seasons score --seed 701 --seeds 4 --stakes 700` prints the same before and after: 7 of 16 in time, all by the end, and 96% of widths inside.
