# An earlier visit's log passed for the missing one

Entry: new

**Found by** an independent tester (a model). A crew's second copy to one stick ended after the `.sqlite`, beside the first visit's `-wal`. `import` exited with 0, without 3 of the disk's 6 readings.

**Cause.** The file said that it needs its log, but any log would do. SQLite ties no log to its file.

**Fix.** A real stake's disk counts its commits in a slot. A file's own log can only raise that count. So if the file alone says that it is open, and its log lowers the count, the log is named and `import` exits with 1. The sound readings are still taken.

**Not built.** The reader already guesses that a log is stale if it hides an uncollected reading. That misses a stake that restarted only once, whose file has just the old log's rows. It also accuses a sound log in which a reading was collected and dropped.

**Cost.** Up to one more page of 1 KiB in each commit of a real stake, by arithmetic, and no more syncs. A disk of an earlier release has no count, and is read as before.

**Tests.** `test_an_earlier_visits_log_does_not_pass_for_the_missing_one` failed in all four cases without the fix. `test_a_log_that_has_dropped_its_files_readings_is_not_taken_for_an_earlier_one` guards the sound case.
