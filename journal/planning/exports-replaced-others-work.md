# Exports replaced files by name

Entry: user-1, outside-15

An independent tester (a model) found that `export --out stakes.csv` replaced a fleet's table, and that an export dropped a team's layer from a GeoPackage.

The guard compared the file with the run's copies of its inputs, so it missed all else. `write_layers` now replaces only what it can tell is an earlier export: a table with the same columns,
a GPX or GeoJSON file with our mark, or a GeoPackage whose layers have just the columns that we wrote. Keeping the other layers was rejected, since the file could then not be replaced in one step.

A second independent tester (a model) found two holes in that, both closed: `route` and `crevasses` wrote their tables past the guard, and a GeoJSON file kept our mark when a column was added.
Rows that someone adds to an export, or edits in it, are still replaced.

Tests: `test_an_export_replaces_nobodys_own_work`, `test_no_command_replaces_a_crews_own_table`.
