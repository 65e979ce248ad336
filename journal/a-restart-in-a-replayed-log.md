# A restart in a replayed log

Entry: new

**Found by** an independent tester (a model). With each pair logged once, a restart of one minute closed the survey for good.

**Cause.** After a restart, stored links carry no position until fresh ranges have checked them. A log has none to give.

**Fix.** With a log, stored links wait 15 rounds for a new row, and are then used unless one has broken.

**Test.** `test_field_logs.py::test_a_restart_does_not_close_the_survey_until_the_logs_next_rows`.

**Cost.** A stake that a `move` fault displaces while it is off takes its old place until the log's next rows. Nothing that it is told differs from a plain restart.
Links whose two ends both lose their disks are gone until their next rows too.
