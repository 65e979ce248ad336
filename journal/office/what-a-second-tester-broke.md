# What a second tester broke in the later fixes

Entry: new

**Found by** an independent tester (a model), who read [the fixes of the first one's finds](what-a-tester-broke-in-the-files-origins.md) and those beside them.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A simulated run's list with `--take-over` took the real office's claim. A hazard then missed the fleet's store, and was lost with its office. | Only offices were looked at before the claim was taken. | Lists are too. | `test_a_simulated_list_takes_over_no_fleet_and_joins_no_crews_list_of_the_same_import` |
| 33 simulated readings joined 14 real ones that came in the same import. | Only readings that the folder had before counted. | So do the import's own lists. | the same |
| Making a new stake's folder before its file renumbered five of six stakes. | A folder was the sign that 0.11.0 had numbered its row. | Numbers in the files always stand, and the sign is a file that nobody makes by chance. | `test_an_added_row_renumbers_no_stake_of_an_upgraded_fleet`, and the test before it |
| A stake that never got a range, and then died, could not be written off. | It passed for one that had spoken since. | Its newest estimate must be later than the write-off. | `test_a_stake_that_is_heard_after_its_write_off_counts_again_though_it_has_no_place` |

A list of real readings still says nothing of its origin, so "may be real" is all that an office knows of it. Marking such lists would end this kind.
