# A key was granted twice

Entry: T6

**Found by** an independent tester (a model). Keys were granted by two of three hosts, one of which was then replaced. A client of the third retried the
same keys for other pairs, and 8 of 8 were granted, though the host that remembered answered within 0.3 s.

**Cause.** A majority waits a second for the other homes. That second was counted from a claim's first attempt, so a retry had none. And a majority was tested before a rival's victory.

**Fix.** The wait counts from the majority, and only while a client keeps asking. A home that knows of another winner is heard first.

That changed the order of packets in an old test, which then showed the same fault the other way round: the rightful reading was refused when two homes
that had forgotten it answered before the one that remembered. A refusal by votes now waits as long as a grant.

**Votes were never copied again.** Machines that were replaced one at a time, however far apart, ended by forgetting every key. A host that starts now asks
all others for their winners. After a lost disk it abstains on a key until most of that key's other homes have answered, so a home that is out of reach
cannot be outvoted by one that has forgotten. If all homes have voted and nobody has a majority, the most votes win, so a race no longer wastes the key.

**Cost.** With three or four machines, one lost and another replaced, new keys whose homes they both are wait until the lost one is replaced too. Two new kinds of packet.

**Still open.** If all the homes that recorded a key lose their disks before any has recalled it, nothing tells the key from a new one, so no fix exists. A home
restored from an old copy cannot know that, and votes at once: making every restart abstain would stop `submit` whenever one of three hosts is down and another restarts.

**Tests:** `test_a_claim_that_is_made_again_...` in `tests/engines/host/test_keys.py`, and the three after it, of which the last is expected to fail.
