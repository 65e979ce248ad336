# `readings` listed a refused submission from a backup

Entry: new

**Found by** an independent tester (a model). A host was backed up during a `submit` that then exited with 3. Given that backup too, `readings` listed the range under its refused key and under its new one.

**Cause.** A stake syncs a submission before it offers it, and drops it if the other end refuses. The reader united every row of every copy.

**Fix.** A submission is left out, and named, if only its asker has it, every file marks it unconfirmed, and the folders show that nothing confirmed is missing.
The mark alone would not do: the reading may have been confirmed just after the backup, which may now be its last copy. So if there is any doubt, the row stays, and the exit code is 1 already.

**The first form lost a reading.** It looked in `acks/`, `collected/` and the other disks, but not in the hosts' logs. Another such tester lost the host's record and the other end's disk, and `readings` left a confirmed submission out with exit 0. The logs now count too.

**Tests.** The last two of `tests/record/test_accounting.py`.
