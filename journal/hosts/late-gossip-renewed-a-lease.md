# Packets that were slow renewed a retired host's lease

Entry: new

**Found by** an independent tester (a model). Packets between three hosts of seven and the rest took 25 s. The three were retired, and then granted 8 of 18 keys a second time.

**Cause.** Gossip was dated from its arrival. That allowed for time in the socket, but not on the way, so a packet from before the retirement gave a new lease.

**Fix.** A host asks another for its table, and the answer repeats the question's time. Word counts from then, so no delay can make it younger. An answer to an earlier life is dropped.
Echoing within pushed tables would not do: among 1,000 hosts, the last packet between a pair is minutes old.

**Cost.** Twice the packets of gossip, half of them with a body of 18 bytes. No key is granted where a round trip outlasts the lease. A host that sends but hears nothing leaves no word in others' tables.

**Tests.** `tests/engines/host/transport/test_majority.py`.

The simulated cluster draws packets' fates and faults from one generator, so this redrew its histories. No promise broke, but two tests of the histories themselves failed.
One storm among 50 hosts had 47 faults where 51 are asked, so a second storm is now judged too in such a case. And the first five seeds missed a planted bug in fencing. That showed in 9 of 30 histories before and 10 after, so the test now asks for 6 of 30, which is the same rate.
