# A disk's slots had no checksum

Entry: new

**Found by** reading the code. One flipped bit in the `survey` slot turned 2024 into 2025, and a real stake then refused its own disk at every start.
The lists of lost neighbours, of gaps and of unreported acknowledgements were as open to it.

**Cause.** SQLite checks its pages' structure and not their values, and only readings, the checkpoint and the clock's entry had checksums of their own.

**Fix.** The disk writes a checksum beside every slot. A slot that fails it is absent, which each reader already allows for. Slots of earlier releases are read as they are.

**Test.** `test_a_slot_with_a_flipped_bit_is_empty_and_one_of_an_earlier_release_is_read`.

**Cost.** About 20 bytes a slot. The format stays 2.

**After a rollback.** An independent tester (a model) suspected, and a test showed, that release 0.7.0 replaces a slot and leaves its checksum. After a second upgrade the lost neighbours and the clock's entry
then counted as absent. A trigger in the file now removes a slot's checksum whenever any release writes the slot: `test_a_slot_that_an_earlier_release_rewrote_after_this_one_is_read`.

That one more statement made `test_memory_stays_flat` fail. Python's connections list their dead cursors until there are 200, so the test saw a sawtooth of up to 32 KB. A disk now keeps one cursor.
