# A move between two askings of a log

Entry: new

**Found by** an independent tester (a model). With a row every 10 minutes, a stake that was moved 11.7 m while running still claimed 2.5 m after 40 rounds. **Still open, and not tried.**

**Cause.** With a log no link is watched, so each is asked only every two hours.

**Test.** `test_field_logs.py::test_a_log_shows_a_stake_that_it_was_moved_within_30_rounds`, an expected failure.
