# Two of three receivers stay in doubt

Entry: new

**Found by** an independent tester (a model), on real processes. One of three receivers jumped 16 m and was rightly left out. Then 8% of stakes were usable, against 71% at 85e7417, and 96% if it merely died. No answer was wrong.

**Tried, and not kept.** The guess was that the sound two kept an old doubt because they had lost a witness. Letting them drop it moved the open share only from 0.27 to 0.30: each was judged afresh, and took 2.7 m again.
That is probably `protection_m2`, since two receivers cannot rule out each other's error.

**Still open.** `test_the_ground_stays_open_when_one_of_three_is_left_out` is an expected failure.
