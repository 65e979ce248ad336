# An emulated handheld took late frames for fresh

Entry: new

An independent tester (a model) found that with packets between hosts 12 rounds late, a handheld showed restarted stakes on clear ground, under the present time.
Stale frames were dropped only at stakes' wakes. They are now dropped before handhelds hear them too.

Test: `test_a_handheld_is_not_given_frames_that_came_rounds_late`.
