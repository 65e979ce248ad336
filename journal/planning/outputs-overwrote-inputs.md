# `--out` overwrote the field log

Entry: L21

**Found by** an independent tester (a model), by typing the manual's two commands in one folder.

**Cause.** Any file at the path was replaced.

**Fix.** No command writes among a run's own files, or over a file that equals one in its `scenario/`. A list of readings replaces only an earlier list.

A second tester got past that with a field log that had grown since the run, and lost an earlier list that was named by a link. A table is now known by its
header too, and a link is followed.

**Tests:** the last two, and `test_it_replaces_no_input_and_no_other_table` in `tests/cli/test_readings.py`.
