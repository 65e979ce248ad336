# Collected readings went with their folder

Entry: new

**Found by** an independent tester (a model), and reproduced on a real host. A lone host collected 101 rows, lost RUN, and rejoined on its `--data`. `collect` then exited 0 with one row.
When its stakes were later wiped, 50 acknowledged readings were in no row, a submitted one among them, though `collect` had exited 0 twice since.

**Cause.** The disks still called them collected, so no crew was given them, and no stake protected them.

**Fix.** Each part's name is noted beside the disks before the stakes are told, and in `RUN/disks/` too, since a tester lost the list with a cleaned `--data`. A host that starts without one of those parts, or with no record at all, writes what its disks call collected and `collected/` lacks.
Comparing the two at every start would read a season's readings.

**Tests.** `test_what_was_collected_into_a_folder_that_is_lost_is_collected_again`, `test_a_new_run_takes_what_disks_without_a_list_call_collected_once`.

**Cost.** Parts that an operator moves out of `collected/` come back at the next start.
