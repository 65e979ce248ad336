# A folder notes which bytes of its logs it has recorded

Entry: W37

**Problem.** A gap in every copy of a log was forgiven if the rows of `acks/` [filled it to the byte](one-reconciliation.md#gaps-of-unknown-origin). A repeated acknowledgement, or a copy kept for a lost neighbour, has bytes and no row. So `readings` exited with 1 for good, with nothing missing.

| option | verdict |
|---|---|
| trust a life's report, or the offset in `released.json` | both pass over an entry that rotted before its turn, which a lost machine may have acknowledged: a wrong exit 0 |
| note the spans that were really recorded | chosen: one pair of numbers a log, unless a gap was passed over |

**Fix.** `released.json` lists those spans, beside the number of rows that the record then had. A hole inside them is forgiven if the record still has that many rows. Each row is then sought on the disks, as always.
Entries that were logged again for an earlier gap have no rows, so a note of that counts only if its own log has lost nothing.

**What is left cannot be told from a loss.** It is a gap in every copy that no given folder has recorded, that the disks did not make up for, and that the rows do not fill.
Take two histories in which one entry rots in every copy, and the machine is then replaced by an empty one. In the first the entry was a kept copy. In the second it was as long, and acknowledged a reading between two of that host's stakes. Every surviving file is the same, and the second has lost a reading.
Release 0.8.0 noted only an offset, so its folders vouch for nothing: an entry below it may have been passed over there, and acknowledged from another copy by a machine that is now lost.

**Tests.** `test_a_gap_leaves_no_doubt_if_the_folder_in_which_it_was_all_recorded_is_whole` was an expected failure. `test_a_gap_stays_in_doubt_unless_the_record_has_all_that_it_held` has the two cases that must still exit with 1.
