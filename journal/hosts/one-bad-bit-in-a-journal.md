# One bad bit cost the rest of a journal

Entry: L8

**Found by** an independent tester (a model). `check` dropped all nine acknowledgements behind a flipped bit, deleted the file and exited 0.

**Cause.** The first bad checksum was taken for the end that a crash had cut short.

**Fix.** Readers pass over a bad entry to the next whole one. Bad bytes that no crash explains are damage: the sound rows are saved, the file is kept as
`.damaged`, and `check` refuses the record by its name. A host still rejoins.

**A first attempt** took any last entry that ends in a zero for one cut short, and every acknowledgement ends in seven. It also passed a blank sector in
the middle. So each entry now says how much of the journal was synced before it, and a hole there is damage. That left [the last write](../readings/damage-to-the-last-write.md).

**Cost.** Journal format 3, with about 7 bytes more an entry. Formats 1 and 2 are read.

**Tests:** `tests/record/test_journal_damage.py`, and the last of `tests/record/test_folders.py`.
