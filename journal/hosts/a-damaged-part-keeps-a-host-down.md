# A damaged part of `acks/` kept a host down

Entry: new

**Found by** an independent tester (a model). With one bad bit in an old part, every start exits 2 and names the file. Nothing is lost.

**Cause.** A host reads all its acknowledgements at a start, and a damaged part is refused.

**Fix.** A start first verifies what it will read: `acks/`, `faults/` and the footers of `estimates/`. A damaged part is renamed, and its readings are recorded again from the logs, or on a lone host from the disks.
Rows that the record still has are not repeated. Readers refuse the record for the missing part, since nothing shows that every row came back.

The same mistake elsewhere: `released.json` was believed though the record was older, as in a slow copy or after a damaged journal, so those rows never returned. It now also says how many rows the record had.

**Tests.** `test_a_host_starts_though_an_old_part_of_its_acknowledgements_is_damaged`, `test_a_record_that_is_older_than_its_note_of_what_was_released_is_made_whole`.

**Open.** A damaged copy in `scenario/` is not mended, though the host was given the sound files. No fix was tried, and `test_a_host_that_rejoins_mends_a_damaged_copy_of_its_scenario` is expected to fail.

**Cost.** A start reads `acks/` twice more.
