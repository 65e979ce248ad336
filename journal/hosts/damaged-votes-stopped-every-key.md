# One bad bit in a host's votes stopped every new key

Entry: new

**Found by** an independent tester (a model), on three real hosts. After a restart every new key exited 75, for good.

**Cause.** A damaged file was treated as a full disk. Its host answered nobody, so the others never finished catching up. And a bad bit inside a key or a reading went unseen.

**Fix.** The file is examined at each start, in `--data` and in the run. One that cannot be read, or whose rows no longer add up to their checksum, is set aside. It counts as a lost disk, and
the host learns the keys again: from the others, and from its stakes' disks, which also hold the submissions that are still waiting. Damage that shows while a host runs keeps it from voting until its next start.

At first the rows of such a file were kept. Another tester (a model) flipped a bit in a winner, and a retry of the stored reading was then refused.

**Tests.** `test_a_bad_bit_in_a_homes_votes_stops_no_key_and_frees_none` in `tests/engines/host/idempotency/test_quorum.py`, and `test_a_lone_host_keeps_the_key_of_a_waiting_submission...` in `tests/engines/test_processes_hosts.py`.
