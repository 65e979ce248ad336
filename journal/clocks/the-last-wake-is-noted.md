# A step back to after the last entry went unseen

Entry: K26, K119

**Found by** [a sweep of clock faults](age-after-a-hidden-step.md). A clock that was set back by a little more than its downtime left `age_s` too young.

**Cause.** The time on the disk could be 20 rounds old, so a clock from before the crash could still be after it.

**Fix.** Each wake writes its time over 20 bytes in a file beside the disk, with no sync. The note names the logbook's entry, so one that outlasts its disk counts for nothing. A synced entry in each wake had tripled the commits.

**Cost.** One more file for each stake, and one page for the kernel to write back after each wake. A power cut can take the last note.

**The limit of any design** remains: a step that is shorter than the downtime gives the inputs of a shorter downtime. The age that errs old after a plain restart (P94) is the allowance for that. A cap of 50 minutes would pass
both its test and those of hidden steps, but would leave the age too young after a step of one time zone, which is the unsafe side. It was not made.

**Tests:** `test_a_step_back_that_is_two_rounds_longer_than_the_downtime_is_seen`, and `tests/storage/test_jotting.py`.
