# A paused `collect` called living hosts unreached

Entry: new

**Found by** an independent tester (a model), by reading.

**Cause.** Only the client's repeats ask the other hosts, but their silence was timed by the wall clock.

**Fix.** It is timed by how long the client has been asking. A pause counts as one second.

**Test.** `tests/engines/host/control/test_collect.py`.
