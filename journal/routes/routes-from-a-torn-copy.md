# The field tools took a record with missing parts for whole

Entry: new

**Found by** an independent tester (a model), on real processes.

**How it showed.** A copy lacked 4 of the 14 files of `acks/`. `check` refused it, but `route` said "Open crevasses: 0" and crossed one that was 3 m wide.

**Cause.** Only `check` compared the parts with their writers' lists, or looked for damaged journals.

**Fix.** `open_run` does both, for the tables that its caller reads. So `status` refuses too, and a copy without `traffic/` still gives routes.

**A running folder.** Another tester (a model) copied one slowly, so that `acks/` was hours older than `estimates/`, and got a route over an 8 m crevasse.
The newest parts of a writer that has not ended were excused. The field tools now refuse those of `acks/` and `alarms/`, and `status` those of `alarms/`.
A host that was restored from such a copy would then have been refused for good, and never recorded those rows again. It now does, and marks the list `redone`.

A third (a model) broke both halves. A copy that took `parts/` and `acks/` first still passed; one whose estimates are two parts beyond their list is now refused.
A tear that is shorter, up to a fifth of the host's life so far, cannot be told from a quiet survey. And a real rejoin turns the copied journal into a newer part,
so the missing ones were no longer the newest and the folder was still refused; `redone` now counts there too, and `check` prints those parts as unchecked, as it did before the rejoin.

**Tests.** In `tests/field/test_stale_records.py`, `test_a_record_that_lacks_a_part_is_refused` and the next three; and
`test_a_host_that_rejoins_on_a_torn_copy_records_its_acknowledgements_again`.
