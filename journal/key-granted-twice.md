# A key was granted twice

Entry: T6

**Found by** an independent tester (a model). Keys were granted by two of three hosts, one of which was then replaced. A client of the third retried the
same keys for other pairs, and 8 of 8 were granted, though the host that remembered answered within 0.3 s.

**Cause.** A majority waits a second for the other homes. That second was counted from a claim's first attempt, so a retry had none. And a majority was tested before a rival's victory.

**Fix.** The wait counts from the majority, and only while a client keeps asking. A home that knows of another winner is heard first.

That changed the order of packets in an old test, which then showed the same fault the other way round: the rightful reading was refused when two homes
that had forgotten it answered before the one that remembered. A refusal by votes now waits as long as a grant.

**Still open.** A key is granted twice if every home that recorded it has lost its disk or stays out of reach. A replaced home would have to abstain until it had
read the other homes' votes, which is left to try. Three readings that race for one key can all be refused.

**Tests:** `test_a_claim_that_is_made_again_...` in `tests/engines/host/test_keys.py`, and the one after it, which is expected to fail.
