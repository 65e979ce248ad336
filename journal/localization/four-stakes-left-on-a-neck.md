# Four stakes that a move left on a neck

Entry: new

**Found by** an independent tester (a model), on real processes. Since [traced and mended](../faults/what-a-replanted-pair-left-behind.md).

**How it showed.** Two of 12 stakes are replanted by 120 m. From 40 rounds later, coverage is 75 to 83% for good. None of the stakes that miss is usable.

**Cause, as far as it is traced.** The move leaves four stakes that share one patch and hang on a neck. One of their links reads 75 m for 66, and nothing there can check it.
Their baselines then leave one image, which is 20 to 118 m off. Old links are out of the lists by then. A cold start on the final layout keeps wide regions, which hold.
Of three other draws, one leaves a stake outside and two leave none. It seems to be the known miss of a district that hangs on a few links. I tried no fix.

The same tester saw two restarts leave one sparse survey's median reach at 4.1 m, against 3.0 before, as one stake slid 5.7 m off. I did not trace that. In the sim, that draw and three others now hold `recovery`.

**Test.** `test_known_misses.py::test_regions_hold_long_after_a_pair_was_replanted`.
