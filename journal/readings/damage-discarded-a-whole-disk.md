# One bad row discarded a whole disk

Entry: new, T14

**Found by** reading the code. An independent tester (a model) found the lost survey mark.

**How it showed.** One changed row cost a stake all 300 readings, though their other end was gone. A second damaged file overwrote the
first. The new file had no mark of its survey, so another `start` and `crs` were accepted.

**Fix.** A damaged file's rows that pass their checksums go into the new one, read from both ends of the table. That file is complete before
the old one is moved, so the swap can be interrupted. Damaged files are numbered. A real stake checks and marks its disk with the first
commit that works, and again after setting one aside.

Rows between two damaged pages stay only in the damaged file, as do all if SQLite's header is ruined.

**Tests.** `test_damage_does_not_cost_the_only_good_disk_its_sound_readings`, and `test_a_disk_that_was_set_aside_still_names_its_survey`.
