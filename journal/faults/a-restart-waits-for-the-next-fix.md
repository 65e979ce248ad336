# A restart waits for the next fix

Entry: B4

**Found by** an independent tester (a model), on real processes. With hourly fixes, or rounds of 10 s, all stakes published the survey's circle for over 50 rounds after a restart of two minutes. That breaks `recovery`. No answer was wrong.

**Cause.** A new life announces nothing until its receiver gives a fix. The stored track is only a starting value, because the stake may have been moved, and cannot know how long it was off.

**Not tried.** Announcing the stored track would trade this delay for wrong answers after a move.

**Fix.** The wait was the emulator's. A real stake takes its receiver's first sentence after a boot, while an emulated receiver kept to the times set at planting. It now also tries a round after each restart.
A track that continues one that an earlier life had checked needs only two witnesses, and not a baseline to every anchor.

**Test.** `test_the_map_is_back_within_50_rounds_of_a_restart_between_hourly_fixes`.
