# A restart without its disks forgot where they were

Entry: new

**Found by** an independent reviewer (a model), who read the fix for changed `--data` folders.

**Cause.** A host whose disks are not where its pointer says, as when their volume is not mounted, starts on empty ones, since that is also how a
lost disk is replaced. With another `--data`, or none, it then overwrote or removed the pointer, so `readings` never looked there again.

**Fix.** The old pointer is kept as a `.former` file, and `readings` and `check` unite the disks of every such place that is there. One that is
not there is no problem of itself, since a lost disk would then be named for ever; an acknowledged reading that is on no disk is named anyway.

**Test:** `test_disks_that_were_out_of_reach_at_a_restart_are_still_read` in `tests/storage/test_copies.py`. **Cost:** one small file.
