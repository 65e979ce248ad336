# Old rows of a field log

Entry: H2, L22

**Found by** an independent tester (a model). A log with a burst of rows and then one a day gave 27% coverage, and an opening crevasse was called closed. The manual admitted that a restarted host could use a row again.

**Cause.** Rows that had been passed over stayed on a stack, and were handed out newest first whenever a link had no newer one. The stake dated every row by the time that it asked.

**Fix.** Only a pair's newest row is handed out, with its age, and the reading has the row's own time. A stake refuses a row that it already holds, from either end.
It does not ask while its last reading on the link is unanswered, and after a restart one end waits 15 rounds for what the other may hold.
Dropping rows over some age would not do: a daily log is nearly always hours old when it is asked.

**Tests.** `test_field_logs.py`: `test_a_burst_of_rows_is_not_replayed_as_new_once_the_log_thins` (33% before) and `test_a_row_that_is_handed_out_again_is_stored_once`; `test_links.py`.
The test of ranges that end expected an age of 90 hours, where the last row was 93 hours old. It now expects 93, to one round.

**Cost.** A log that is denser than the stakes' ranging gives fewer readings.

That left [rows that were stored twice](../readings/a-row-stored-twice.md).
