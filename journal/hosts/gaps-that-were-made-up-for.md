# `readings` doubted a gap that had been made up for

Entry: W37

**Problem.** Damage in every copy of a log [is logged again from the stakes' disks](a-log-that-rotted-while-its-host-ran.md). Nothing said so, and `readings` exited with 1 for good.

**Fix.** Once that is done, the host adds an entry to its log that names the gap. It is copied with the log, and lies after the readings, so no copy has the note without them or a gap of its own. A reader forgives a hole that a note covers.

**A wrong guess.** Noting every gap would have hidden real losses: a replaced host that gets its log back with a gap has nothing on its disks to make up for it. Whether the host kept its disk in this start does not tell, since its next start does keep it.
Comparing the bytes logged again with the gap's size fails too, as the disks also hold what other hosts acknowledged. So a log that begins in its owner's folder has an empty `.unbroken` file beside it, which is removed before any gap is taken from another machine. Only such a log gets notes.

**Older logs.** An independent tester (a model) saw that a log from 0.8.0, or one taken back after `--data` was cleaned, need not stay in doubt. A host gives its own logs to its stakes at each start, so one that has no gap then gets the file too.

**Limit.** A gap that every copy already had when the disks were replaced may have held readings that are on no disk, and then the doubt is right. One that 0.8.0 left looks the same, since that release did not note where a gap came from. [The record can settle both](one-reconciliation.md#gaps-of-unknown-origin).

**Tests.** `test_a_gap_whose_readings_were_logged_again_leaves_no_doubt`, and `test_a_gap_that_came_back_with_the_log_is_not_said_to_be_made_up_for`.
