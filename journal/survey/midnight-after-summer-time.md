# Daily rows left midnight after summer time

Entry: outside-35

**Found by** an independent tester (a model).

**How it showed.** From 31 October on, the report's daily rows in Zurich were at 23:00 of the day before.

**Cause.** It counted in steps of 86,400 s from the first midnight.

**Fix.** `times.midnights_s` goes by the calendar, in the zone in which dates are shown.

**Test.** `test_midnights_stay_midnights_when_the_clocks_change`.
