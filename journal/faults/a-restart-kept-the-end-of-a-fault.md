# A restart kept a radio's recovery as its fault

Entry: new

**Found by** an independent tester (a model), on real processes. All radios read 1 m short for their first 40 rounds, and all stakes restarted in round 100. Six of 30 sound stakes were then closed and named to the end. With only three such radios, two were.

**Cause**, from the code. Where a stake never saw a fault begin, it can take [its end](radios-that-come-right.md) for a jump. A restart used to clear that.
Now [the jump is stored](a-restart-forgot-a-faulty-radio.md), and each later life doubts the radio until a day has passed.

**Open.** No fix was tried. The jump stays on disk, since forgetting it made regions miss.

**Test.** `test_a_restart_clears_radios_that_were_wrong_from_the_start_and_came_right` is expected to fail.
