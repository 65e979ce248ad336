# A gap that filled itself released readings that no other machine had

Entry: new

**Found by** an independent tester (a model), on three real hosts in 2 runs of 2. A host could not read its log for 8 s, and was cut off before and after. It then recorded the waiting readings as acknowledged, and 4 of 19 went with its machine.

**Cause.** It came with the fix for [read errors that pass](../readings/failed-syncs-and-unreadable-sectors.md). The host sent a gap, and its buddies confirmed the log up to the gap's end.
Entries that were passed over were released when the gap was filled. That is sound if another machine sent them, but not if the host read them again from its own file.

**Fix.** Such entries are added to the log again, and released once a buddy has synced that.

**A hole in that fix.** Another independent tester (a model) lost 2 to 5 readings in 3 runs of 3, when the gap filled itself in the 2 s before the buddies' answer. Nothing had been passed over yet, so the answer released it.
A gap that was offered now waits to be passed over before it is read again. The test below has both cases.

**Left**, by the code and not seen in a run. A host that restarts in those 2 s forgets that it offered the gap. The buddies then ask for it at once, so it takes a cut and a lost machine as well.
[A buddy now names its gaps](copies-went-with-their-rack.md#a-gap-that-was-offered), which replaced both fixes.

**Test.** `test_what_was_unreadable_when_it_was_offered_is_released_only_once_a_buddy_has_it`.

**Cost.** Those entries are in the log twice.
