# `inspect --at now` could be dated an hour ahead

Entry: new

**Found by** an independent tester (a model), by reading.

**Cause.** `now` and `-10m` counted from the end of the running round. With hourly rounds, an inspection could so lift the bar of a gap that opened after the visit.

**Fix.** `inspect` counts from the wall clock, or from the newest row if an unfinished run has no clock.

**Test.** `test_now_is_not_the_end_of_a_round_that_is_still_running`.
