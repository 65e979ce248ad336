# The field tools took a record with missing parts for whole

Entry: new

**Found by** an independent tester (a model), on real processes.

**How it showed.** A copy lacked 4 of the 14 files of `acks/`. `check` refused it, but `route` said "Open crevasses: 0" and crossed one that was 3 m wide.

**Cause.** Only `check` compared the parts with their writers' lists, or looked for damaged journals.

**Fix.** `open_run` does both, for the tables that its caller reads. So `status` refuses too, and a copy without `traffic/` still gives routes.

**Test.** `tests/field/test_stale_records.py::test_a_record_that_lacks_a_part_is_refused`.
