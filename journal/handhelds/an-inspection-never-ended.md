# An inspection never ended on a handheld

Entry: teams-5

**Found by** an independent tester (a model).

**How it showed.** A crew opened a gap of 3 m for 30 minutes. The file that was written meanwhile had no bar, and the handheld showed a way across long after the office had barred it again.

**Cause.** The file took its bars from the ground after inspections had lifted them.

**Fix.** It has each bar whole, with the area and end of each inspection that lifts it. The handheld lifts it until then, over an area that shrinks as the bar widens, and a way that crosses it lasts no longer.

**Options.** Leaving inspections out is simpler, but a team could then never drive over a bridge that a crew has probed. Giving each inspection all the ground that is open within it goes wrong where two overlap, since newer evidence may have overtaken only one of them.

**Cost.** A handheld on an earlier release no longer shows inspected ground.

**Test.** `test_an_inspection_opens_a_gap_on_a_handheld_until_it_ends_and_on_an_earlier_release_never`.
