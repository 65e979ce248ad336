# A restored office kept an alarm that had been cleared

Entry: new

**Found by** an independent tester (a model). The office was backed up under a `lost` alarm, and restored after its clear. Two days later it still barred the sound stake.

**Cause.** Stakes repeat the alarms that stand, but no clear.

**Fix.** The office ends an alarm at its stake's first complete word that rests on no news, or on a later run of news that leaves the alarm out. The clear is derived, so the order of imports does not matter, and the true one replaces it.
Having stakes repeat their clears would cost bytes, and fail for any backup older than their memory.

**Wrong guess.** I first took any complete word after the start of a new run. But a stake's history has runs of its own, so a word of one could have vouched for an unfinished run of the other.

**Cost.** None on air. An import reads a few days of estimates for the alarms that stand. An alarm that release 0.9.0 sent has no serial, and ends only with its clear or its stake's restart.

**Tests.** `learns_within_a_day_that_an_alarm_was_cleared`, `ends_only_with_a_whole_run_of_news`.
