# A survey that was moved whole blamed all its receivers

Entry: new

**Found by** an independent tester (a model), on real processes.

**How it showed.** All 36 stakes were moved 16 m while running. They claimed 2.4 m at the old place for 84 rounds, where 30 are allowed.
Likewise, coverage stayed at 12% for 35 rounds after all receivers came right at once.

**Cause.** Where all receivers jump alike, regions hold both accounts, but only once the new tracks had more fixes than the old. In an old survey that takes days.

**Fix.** Two fixes on each side are enough. On seven layouts with 3 to 10 receivers and moves of 12 to 200 m, coverage is back 15 to 23 rounds after the move.

**Test.** `test_bad_receivers.py::test_a_whole_survey_that_is_moved_while_running_misleads_for_no_more_than_30_rounds`.

**Cost.** Nothing says whether the stakes or the fixes jumped, so the ground stays closed until the receivers come back, the ice could explain the jump, or the GPS stakes are restarted.
