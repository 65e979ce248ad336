# A receiver resumed from its own echo

Entry: new

**Problem.** Two hours into `frostmark`, published speeds were about half the truth.

**How I knew.** I set 24 receivers' own tracks beside the truth, on three seeds of `frostmark-district`. They had learnt 0.53 of their speed, where the filter's prior explains 0.77.
Two in three also claimed a deviation of 4.0 m a day, though twelve fixes can give no less than 5.4. A log of the filter showed a `resume` after the first or second fix, with no restart.

**Cause.** A wiped receiver takes its track back from its neighbours' copy of its beacon, and any track dated before this life's first fix passed for one. On air a track's time is rounded down.
So the echo of the first beacon seemed older than the fix that it was made of. That fix then counted twice, and with the correlation of a mature track, which tied the speed to zero.
Such a track also trails its stake, by about 0.15 m on ice of 13 m a day, and so does the district around it.

**Wrong guess.** The shortfall had been put down to the mesh's lag and to the priors.

**Fix.** Only a beacon that was stamped before this life's first counts as an earlier life's. Comparing dates with a tolerance would lose the track of a stake that restarts within a round.

**Result.** The storm's median speed by its anchors rose from 4.9 and 4.4 m a day to 5.6 and 9.5 on two seeds, where the truth is 11.4 and 13.2. Much of the rest is real: many anchors stand on the slow margins.

**Test.** `test_only_a_track_from_before_its_first_announcement_is_a_stakes_earlier_life`.
