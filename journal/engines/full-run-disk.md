# Four seconds of a full disk ended the survey

Entry: new

**Found by** an independent tester (a model). With RUN full for 4 s, `run` exited 2 in round 9 of 100, and could not be resumed. Hosts exited in 10 of 13 such fills.

**Cause.** Any error from the journal, a part or the health file ended the host.

**Fix.** Each write that is safe to repeat waits for room, for up to a minute. Nothing goes on the air before it is in the record, so the host stands still
meanwhile, as if it were frozen. A failed sync is not repeated, since the kernel may have dropped the pages.

**Test:** `tests/engines/host/test_disk_full.py`.
