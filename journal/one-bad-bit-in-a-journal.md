# One bad bit cost the rest of a journal

Entry: L8

**Found by** an independent tester (a model). `check` dropped all nine acknowledgements behind a flipped bit, deleted the file and exited 0.

**Cause.** The first bad checksum was taken for the end that a crash had cut short.

**Fix.** Readers pass over a bad entry to the next whole one. Bad bytes that no crash explains are damage: the sound rows are saved, the file is kept as
`.damaged`, and `check` refuses the record by its name. A host still rejoins. Damage to the last entry that leaves it looking cut short cannot be told from a crash.

**Test:** the last of `tests/record/test_folders.py`.
