# A run of 0.8.0 did not open, for a column that it had ignored

Entry: upkeep-8

An independent tester (a model) found it, with `NA` in `vz_m_per_day`. A stored table's column is now ignored if it cannot be read, as `gateway` already was.
One that is all numbers is still taken as the truth, since `run.json` does not name its release.

Test: `test_a_stored_table_opens_though_a_column_that_its_release_ignored_is_no_number`.
