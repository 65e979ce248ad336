# A day switched off ended a handheld's saved hazards

Entry: routes-6

**Found by** an independent tester (a model): after 25 hours off, the first map had no crevasse.

**Cause.** Only a map under a day old was taken. Its hazards also ended after 120 rounds whatever had been heard, as in a hut.

**Fix.** `fleet/saved_bars.py` takes a map of any age. After 120 rounds, a bar ends once stakes have drawn some of its own ground. The file keeps each bar's first shape and time, and widening starts from those.
Otherwise one start with a date that is a year off would have widened it by a kilometre for good. A saved map that cannot be read is warned of.

**Cost.** After a month off, each bar is 90 m wider all round for the first 120 rounds.

**Tests.** `test_one_that_starts_again_keeps_the_bars_of_its_saved_map`, and the three after it.
