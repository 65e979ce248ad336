# `opening` beside replanted stakes never cleared

Entry: T17

**Found by** the handhelds' benchmark. Two neighbours that are replanted at once lengthen two links of a third stake, which looks like a gap. The alarm stood for good.

**Fix.** The replanted stake knows better: two thirds of its links changed, both ways, and on all sides, so no line parts it from them. When it is told of a
gap that began at that step's range, it answers with a range of 0, and the other end drops the step. An older gap began at another range, and stands.

**A wrong guess.** Links that were first read just after the move counted as holding, so one of the test's two stakes did not know that it had been carried.

**Still open.** On five other seeds of the test's case, alarms still stood in two. In one, links that only seemed to hold later outvoted the move. With six of 56 stakes moved alike, 24 of 36 alarms stood (six seeds, before that last mend). A stake at the edge has no links on all sides. A larger group cannot be told from a block of ice that has slipped: the emulator makes both
with the same fault.

**Tests.** `test_two_stakes_that_are_replanted_at_once_take_back_the_gap_that_their_neighbour_sees`, and the same at the edge, which is expected to fail.

**Cost.** Eight bytes for each denial.
