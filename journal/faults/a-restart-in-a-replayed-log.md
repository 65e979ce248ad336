# A restart in a replayed log

Entry: new

**Found by** an independent tester (a model). With each pair logged once, a restart of one minute closes the survey for good. **Still open.**

**Cause.** After a restart, stored links carry no position until fresh ranges have checked them. A log may have none to give.

**Attempt.** Stored links waited 15 rounds for a new row, and were then used. That reopened the survey. But another independent tester (a model) showed that a stake which was moved
while off then claimed 2.3 m, 18 m from the truth. Until its next rows, nothing that such a stake is told differs from a plain restart, so no rule keeps both promises. I undid it, since a wrong answer is worse.

**No fix is possible.** A crash and a move of the same length give every stake the same frames, fixes and rows until the log has a new one, and so the same estimates, bit for bit.
`recovery` wants the stake usable in the first run, and `honest` wants it not to be in the second. Widening a stored range with its age does not help, since a move is not bound by the ice's speed.
Once there are new rows, a restarted stake now asks for all of them at once; half its links used to wait 15 rounds.

**Tests.** `test_field_logs.py`: `test_no_stake_can_tell_a_restart_from_a_move_until_the_log_has_a_new_row`, `test_a_restart_does_not_close_the_survey_until_the_logs_next_rows`, an expected failure, and `test_a_stake_that_was_moved_while_off_does_not_trust_its_old_rows`.
