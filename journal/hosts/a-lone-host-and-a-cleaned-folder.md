# A lone host lost every reading when its `--data` folder was cleaned

Entry: new

**Found by** an independent tester (a model), on real processes.

**How it showed.** The manual allows the folder to be cleaned between two jobs. With one host, all 50 acknowledged readings were then on no disk.

**Cause.** A host that stops copies its mirror's logs into RUN. A lone host has no mirror, and dumped its disks only at the end of the run.

**Fix.** A lone host that stops early copies its stakes' files into RUN, and takes them back if it finds the folder without any.
One that is killed outright copies nothing, so its folder must not be cleaned.

**Test.** `tests/engines/test_processes_hosts.py::test_a_lone_host_keeps_its_readings_though_its_data_folder_is_cleaned_between_jobs`.
