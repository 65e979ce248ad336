# A move between two askings of a log

Entry: new

**Found by** an independent tester (a model). With a row every 10 minutes, a stake that was moved 11.7 m while running still claimed 2.5 m after 40 rounds.

**Cause.** With a log no link was watched, so each was asked only every two hours.

**Fix.** A stake watches its links as it does without a log, and one that jumps has the others asked. Four layouts of that case now keep `honest`. It costs exchanges that find no new row.

**Test.** `test_field_logs.py::test_a_log_shows_a_stake_that_it_was_moved_within_30_rounds`.
