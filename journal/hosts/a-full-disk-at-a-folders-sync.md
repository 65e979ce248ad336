# A full disk ended a host at the sync of a folder

Entry: new

**Found by** an independent tester (a model), who made three in ten syncs under RUN fail with ENOSPC. The host ended, where it should wait for room.

**Cause.** A new journal syncs its folder and RUN, and those two calls did not wait as its other writes do.

**Fix.** They do. The tester's case, which fails syncs of any file there, now passes.

**Test.** `a_new_journal_waits_for_room_to_sync_its_folders`.
