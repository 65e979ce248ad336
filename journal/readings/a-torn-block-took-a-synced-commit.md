# A torn block took a synced commit, and damage to the last one passed for a power cut

Entry: L34, L36, L39

**Found by** independent testers (models).

| how it showed | cause | fix |
|---|---|---|
| A power cut erases the log's last 4 KiB block, and `-shm` is a commit old: 26 of 100 synced commits go in silence, and the other 74 cost a refill | SQLite assumes that a write spoils no bytes but its own, and so begins a commit in the block of the last | `psow=0`: 100 of 100 are kept, and none is called damaged. It also logs all four pages of a block, so a torn checkpoint is mended |
| Without `-shm`, a blank sector in the last commit drops it in silence | those are the bytes of a power cut | a commit of readings is followed by an empty one, the *witness*, before it returns. So is whatever a boot finds in the log |
| Zeros over the end of a log's first lap drop commits that the index counts | they passed for unused room unless something followed them | the index decides |
| A `-wal` of which nothing can be read keeps a stake down for good | a file that fails at both ends passed for storage that is away | only if the folder cannot keep a new byte either |
| An unreadable `saved` stops a host, and a garbled one makes its disks pass for old | it counted as an error, or as zero | it counts as unknown, and the disks are compared one by one |

An [earlier entry](damage-to-the-last-write.md) said that a second sync only moves the question to the second write. It does, but that write holds nothing. A block of damage now either spares
the readings or has a later transaction behind it. If the witness is lost too, the files are those of an old disk, which neighbours refill.

**What went wrong on the way.** SQLite pads by repeating the commit's last frame, syncs at the block's end, and then writes the rest of that frame.

- So a later commit frame no longer shows that an earlier one was synced. The check looks for the start of a transaction, and passes over a spoilt padding frame.
- My first check wanted the witness's first frame to be sound. Its checksum chains from the damaged block, so one block in the test was missed.
- My second took any frame after a commit mark. Failed commits leave such frames, and sound disks were set aside.
- The frame's unsynced rest is lost if the next sync fails, and the hole hides every later commit. `test_no_acknowledged_reading_goes_with_the_unsynced_writes` caught this in all six seeds,
  after the first version had been merged. The log is now written again after a failed write. That test then passed on 30 fresh seeds.
- Probing a folder by reading the files beside the bad one would give up SQLite's locks on them, so a new file is used.

**Cost.** Two syncs for a commit of readings, where there was one. `python -m benchmarks.readings commits`, once each on a busy machine: 3.3 ms before and 5.7 after, and 0.33 and 0.55 ms of CPU.
A commit writes about 16 kB, where it wrote 3, so the log starts over at 256 frames, not 64, and takes 288 KiB, not 70. The format is unchanged.

**Tests.** `tests/storage/test_power_cuts.py`, `tests/storage/test_bad_media.py`, and `test_a_blank_sector_in_a_disks_last_commit_loses_nothing_in_silence`, which blanks every sector of the commit in turn.

## Failed syncs and power cuts together

**Found by** an independent tester (a model), who failed syncs at random, and cut the power at a third of all syncs. Each unsynced block reached the card or not, and in 6 cuts of 10 one was torn to zeros, ones or noise.

- The whole log was written again at each boot and after each failed write, so a cut then could tear any synced commit. Only the last transaction can be unsynced, and only that is now written.
- Ones or noise over the log's first block hid all its commits in silence, even with `-shm`: the noise was taken for the log's salt. The salt now comes from a sound frame.

| | cuts | lost readings, named | lost readings, in silence |
|---|---|---|---|
| before | 1,548 | 12 | 1 |
| after, with 50 more seeds | 4,135 | 0 | 0 |

**Cost.** A torn first block of the log is named as damage even when the log was only starting over, as zeros there already were: 92 of those cuts. So is a torn first block of the file. Neither loses a reading.

**Tests.** The last two of `tests/storage/test_power_cuts.py`.
