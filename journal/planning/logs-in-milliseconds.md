# A field log in milliseconds was accepted

Entry: new

**Found by** an independent tester (a model), on real processes.

**How it showed.** A two-hour log with `t_s` in milliseconds ran with no word. It gave 5 readings of 2,520, and an open share of 0.21 for 0.95.

**Cause.** One row within the run was enough, since a log may outlast the run.

**Fix.** A log is refused if it lasts over 100 times the run, and under half of the pairs that it would give in milliseconds have a reading within the run.
One whose first rows all have a time of 0 still passes, and is then a sound log of one reading a link.

**Test.** `tests/world/test_slips.py`, the case of milliseconds, and `test_a_log_may_outlast_the_run_a_thousand_times`.
