# One `submit` on a full disk froze a host

Entry: T8

**Found by** an independent tester (a model). After six seconds of a full disk, the host stood still for about 100 s.

**Cause.** A failure to set up the votes' database left its connection open, with an exclusive lock. Each later vote opened another, and waited 5 s for that lock on the host's only thread.

**Fix.** A failed connection is closed, and none waits for a lock.

**Test:** `test_a_failure_to_open_the_votes_leaves_no_lock_to_wait_for` in `tests/engines/host/idempotency/test_quorum.py`.
