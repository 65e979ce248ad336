# A restart forgot a faulty radio

Entry: new

**Found by** an independent tester (a model), on real processes at 85e7417. The radios of six GPS stakes read 8 m short, and all stakes restarted. Coverage fell to 60% for up to six rounds.

**Cause.** At the edge of a mesh such ranges fit a place further in, so only their past shows the fault, and that was in memory. The new life laid its patches on those links, and every baseline to the receivers was off.

**Fix, in part.** The slot `radio jump` keeps the ranges from before the jump. While a jump from an earlier life lasts, a GPS stake adds it to the noise of the track that it announces.
Of 20 layouts with four or six such radios off by 6 or 8 m, 15 fell under 90% before, and 4 do now. One of those four is worse than it was: 33%, against 90%.

**Tried and dropped**, on ten of the layouts, of which six missed. Keeping the ranges alone left all six. Adding the jump to the stake's own test of its receiver gained nothing more.

**Still open.** In the two misses that were traced, some faulty GPS stakes had never recorded a jump, so there was nothing to keep.

**Test.** `test_the_faulty_radios_of_gps_stakes_are_allowed_for_after_a_restart`. Its case of long radios is an expected failure.
