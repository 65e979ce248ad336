# A requeued job started on empty disks, though RUN held every reading

Entry: new

**Found by** an independent tester (a model). Three hosts were stopped by SIGTERM, their `--data` folders were cleaned, and they were run again. None of 441 acknowledged readings
returned to a stake, and `collect` exited 0 without them.

**Cause.** A host that stops copies its logs into RUN, but one that started opened only those beside its disks.

**Fix.** A host that starts first lays every log that its folder has or names over those beside its disks. That includes folders that it used before.

**Test:** `test_readings_return_from_the_run_after_every_data_folder_was_cleaned` in `tests/engines/test_processes_hosts.py`. **Cost:** with `--data`, a start reads the logs once more.

**Their keys.** A host learnt the keys in another's log only as it was offered, so not those of a log that it took back. If the log's owner was lost too, a key's homes could hear from every host and
still not know the key. An independent tester (a model) read this from the code. A host now learns the keys in all its logs before it answers anyone:
`test_a_host_knows_the_keys_in_the_logs_that_it_keeps_for_others` in `tests/engines/host/replication/test_commit.py`.

**A lead that was no bug.** A tester (a model) once saw two readings take 100 rounds to return after such a cleaning. A reading across two hosts is in one host's log, and reaches its other end by radio. On three real hosts with 36 stakes
and no link outages, all 9,968 copies were back in 11 rounds. With the default outages 17 of 9,572 were late, the last until round 113, and one link was dead for 109 of those rounds. Saved disks now make that journey needless.
