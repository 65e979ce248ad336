# A restart waits for the next fix

Entry: new

**Found by** an independent tester (a model), on real processes. With hourly fixes, or rounds of 10 s, all stakes published the survey's circle for over 50 rounds after a restart of two minutes. That breaks `recovery`. No answer was wrong.

**Cause.** A new life announces nothing until its receiver gives a fix. The stored track is only a starting value, because the stake may have been moved, and cannot know how long it was off.

**Not tried.** Announcing the stored track would trade this delay for wrong answers after a move.

**Still open.** `test_the_map_is_back_within_50_rounds_of_a_restart_between_hourly_fixes` is an expected failure.
