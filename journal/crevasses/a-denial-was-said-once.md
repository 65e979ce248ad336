# A replanted stake denied a gap once, and late

**Problem.** Two neighbouring stakes were replanted at once. A third saw two of its links grow, which looks like a gap, and raised `opening` about both.
A replanted stake knows better, and answers with a denial. But one of the two alarms stood for good, in four draws of four.

**Cause.** I traced the three stakes. The suspicion had been that the denial is sent only once. That was true, but it was the smaller half.
A denial was also no reason to speak. It only rode in the stake's next telling of its own gaps, and a stake that has just withdrawn its last gap has none to tell.

| round | the replanted stake |
| --- | --- |
| 118 | finds that it was carried, and withdraws its own alarm |
| 145 | sends its denial, in a telling that had been planned before. The frame is lost |
| 179 | hears the neighbour's alarm again, and notes a denial that it never sends |

**Fix.** A denial counts as news of a gap. It is told within three rounds and three times, and again whenever the far end is heard to believe in the gap. So a loss only delays it, and a survey without such an alarm sends nothing.
Nothing else was tried. The rule for when a gap is denied is unchanged.

**Test.** `test_two_stakes_that_are_replanted_at_once_take_back_the_gap_that_their_neighbour_sees`, which was an expected failure.
