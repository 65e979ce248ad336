# A crevasse that opened during an outage was never listed

Entry: new

**Found by** an independent tester (a model), with 56 real processes.

**How it showed.** All stakes were off for 45 days, while a crevasse opened by 3 m. Afterwards none was listed, and the route crossed it.

**Cause.** Slopes were fitted over the last 10, 20 and 40 days, so no window held readings from both sides of the pause.

**Fix.** In the 20 days of the net slope, a pause counts as three days at most, and a window that holds a pause is searched.

**Test.** `test_a_crevasse_that_opened_while_the_stakes_were_off_is_listed`, for 25, 45 and 200 days.

**Cost.** One more scan of each window for 17 days after a pause. The least rate of 1 cm a day applies to the mean over the pause.
