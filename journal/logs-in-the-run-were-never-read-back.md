# A requeued job started on empty disks, though RUN held every reading

Entry: new

**Found by** an independent tester (a model). Three hosts were stopped by SIGTERM, their `--data` folders were cleaned, and they were run again. None of 441 acknowledged readings
returned to a stake, and `collect` exited 0 without them.

**Cause.** A host that stops copies its logs into RUN, but one that started opened only those beside its disks.

**Fix.** A host that starts first lays every log that its folder has or names over those beside its disks. That includes folders that it used before.

**Test:** `test_readings_return_from_the_run_after_every_data_folder_was_cleaned` in `tests/engines/test_processes_hosts.py`. **Cost:** with `--data`, a start reads the logs once more.
