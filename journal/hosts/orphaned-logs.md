# A lost machine's log was never copied again

Entry: L9

**Found by** an independent tester (a model). Of five hosts one was lost, and two more were replaced 75 and 91 rounds apart. No copy of the first's log was left.

**Cause.** Only its owner offered a log.

**Fix.** While a host is not heard, whoever holds its logs offers them to the first two of that host's candidates that are heard. Offering them to one's own
buddies would spread them over every machine.

Another tester found that one machine with a full disk held back every acknowledgement of four sound hosts: both their buddies were on it, and it was still
heard. Buddies are now on different machines, and one that takes nothing for a second is passed over.

**Tests:** the last three of `tests/engines/host/replication/test_replica.py`.
