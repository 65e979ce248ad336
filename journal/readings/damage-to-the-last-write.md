# Damage to the last write passed for a power cut

Entry: L8, L18

**Found by** reading the first fixes. A journal whose last synced entry was blanked or cut short lost its rows, and was deleted without a word.

**Cause.** Only later entries said that an entry had been synced, and the last has none.

**Fix.** After each sync the writer notes the journal's length in its first sector, which holds no entry. The note is not synced itself, so it can lag, but never lead.
It outlives a kill, and reaches the disk with the next sync. A stake's `-wal` has SQLite's `-shm` index for the same purpose.

**What no fix can do.** If the note or the index is lost together with the end of the last write, the files are, byte for byte, what a power cut during
that write leaves. Calling them damaged would call every power cut damage. A second sync only moves the question to the second write. A reading
that goes this way is still on its other end's disk, and `readings` exits 1 if an acknowledged one is in no row.

**Tests.** `test_the_last_write_is_damaged_if_it_was_synced_and_torn_if_not`, and `test_a_blank_sector_in_a_disks_last_commit_loses_nothing_in_silence`. For a stake's disk the argument above was wrong: [the second write need hold nothing](a-torn-block-took-a-synced-commit.md).

**Cost.** Journal format 4: 505 bytes a file, and one more page in each sync. Formats 1 to 3 are read.
