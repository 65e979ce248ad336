# An old `--data` folder replaced a lone host's newer disks

Entry: new

**Found by** an independent tester (a model), on real processes.

**How it showed.** A lone host was stopped, its `--data` folder was restored from a backup, and it was run and stopped again. Submissions that had exited 0 since the backup were then on no disk.

**Cause.** The host took the run's copies back only into a folder with no disk at all, and at each stop wrote over them unseen. So a folder that was partly
cleaned, a damaged disk, or a kill while the copies were being taken back did the same.

**Fix.**

- Each stake starts on the run's copy if its own file is missing, lacks a confirmed reading of that copy, or is in a folder from before the last save. At first only readings counted, and a tester
  (a model) lost a standing alarm in a job that took none.
- A file that holds what its replacement lacks, or cannot be read whole, is renamed, and readers still unite it. A damaged file replaces nothing.
- A lone host gives its stakes back all that is in `acks/`, as other hosts do from their logs. That covers a host that was killed outright, and so saved nothing. `collect` waits for it.

**The same mistake elsewhere.**

- With an old RUN and a newer `--data`, `acks/` stayed short for good, and crevasses are found from it. If the disks go on past the record's end, the host now records what is on both ends' disks.
- `readings` wrote over an earlier list whenever it exited 0, as it does for a run that was restored whole. It now keeps one that has a reading, or a value, which the new list lacks.
- Logs, dumps, collections and the record's parts were already only united or added to.

**Tests.** `test_a_lone_host_catches_up_when_its_data_folder_is_restored_from_a_backup` and `test_a_lone_host_that_loses_its_folder...` in `tests/engines/test_processes_hosts.py`,
`tests/storage/test_saving.py`, and `test_an_earlier_list_is_kept_if_it_has_a_reading...` in `tests/cli/test_readings.py`.

**Cost.** A lone host reads its disks and `acks/` when it starts again, and both copies of its disks when it stops.

**With several hosts** only the logs were saved, which hold no slots. Another independent tester (a model) cleaned the folders, and a standing `lost` alarm was gone for good. Every host now saves its disks:
`test_a_stakes_slots_outlive_a_cleaning_among_several_hosts`.
