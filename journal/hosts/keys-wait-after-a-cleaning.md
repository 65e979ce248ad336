# New keys wait after a cleaning while one host is dead

Entry: new

**Found by** an independent tester (a model), on real processes.

**How it showed.** Six hosts were stopped, their `--data` folders were cleaned, and five came back. Every new key got exit 75 until the sixth did too.

**Cause.** The keys' votes are not copied into RUN with the logs. A host with none may not vote before it has caught up, and here none can.

**Fix.** A host that stops unites its votes with a copy in RUN, and one that starts takes them back. They count as a restored backup, which needs only enough others to catch up.
The copy counts as whole only until the next start. Otherwise a host that was then killed, and lost its disk, would tell others that it had forgotten nothing.

A lone host needs the copy too. Another independent tester (a model) had one grant a key twice after a cleaning: the first submission had timed out, and came back with its stake's disk.

**Tests.** `test_new_keys_are_granted_after_a_cleaning_while_one_of_six_hosts_is_dead` and `test_a_lone_host_keeps_the_key_of_a_waiting_submission_through_a_cleaning` in
`tests/engines/test_processes_hosts.py`, and `test_the_runs_copy_of_the_votes_is_whole_only_if_their_last_life_saved_it` in `tests/engines/host/idempotency/test_quorum.py`.
