# A restart in a replayed log

Entry: new

**Found by** an independent tester (a model). With each pair logged once, a restart of one minute closes the survey for good. **Still open.**

**Cause.** After a restart, stored links carry no position until fresh ranges have checked them. A log may have none to give.

**Attempt.** Stored links waited 15 rounds for a new row, and were then used. That reopened the survey. But another independent tester (a model) showed that a stake which was moved
while off then claimed 2.3 m, 18 m from the truth. Until its next rows, nothing that such a stake is told differs from a plain restart, so no rule keeps both promises. I undid it, since a wrong answer is worse.

**Tests.** `test_field_logs.py`: `test_a_restart_does_not_close_the_survey_until_the_logs_next_rows`, an expected failure, and `test_a_stake_that_was_moved_while_off_does_not_trust_its_old_rows`.
