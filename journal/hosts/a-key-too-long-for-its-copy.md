# A key was too long for its copy

Entry: L13

**Found by** an independent tester (a model).

**How it showed.** With 128-byte frames, a Cyrillic key of 92 bytes was accepted. No frame held its second copy, so the reading was lost,
and the stake sent empty frames from then on.

**Cause.** The limit on keys allowed for a reading on its own link. A copy also names both ends.

**Fix.** A submission is packed as a copy before it is taken, against the largest message that the budget's bucket can pay for. A record
that no message holds is never queued, so one on an older disk silences nobody. Such a reading gets no second copy until it is collected.

**Tests.** `test_a_key_is_taken_only_if_a_message_holds_its_second_copy` and `test_a_copy_that_no_message_holds_does_not_silence_its_stake`.

**Cost.** On the smallest frames, a key that is not ASCII may have about 80 bytes, and not 94.
