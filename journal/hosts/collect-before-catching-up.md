# `collect` exited 0 before a host had its readings back

Entry: T10

**Found by** an independent tester (a model): on a replaced machine, `collect` exited 0 with none of six submitted readings.

**Cause.** A stake got its readings from the mirror only at a wake, and the crew did not look whether any were owed.

**Fix.** The crew has each stake take all that it is owed first, and counts one that cannot as failed, which exits 75.
A host that rejoins asks each machine that may keep its logs whether it has given them all back. It sends no crew until they have said so, or until nothing has come
for 5 s; then it collects what there is, and counts its stakes as failed.

**A first attempt** waited 2 s, whoever had been heard. A second tester paused the other hosts for 3 s, and `collect` exited 0 with none of the six again.

**Tests:** `tests/engines/host/emulation/test_collection.py`, and `test_a_collection_from_a_replaced_host_...` in `tests/engines/test_processes_hosts.py`.
