# The most-asked host lost its lease

Entry: scale-8

**Found** by an independent tester (a model), among 1,000 hosts. In the cold start one host had 63 `ask` a second, lost 9,359 packets and then its lease, and was ousted. It was not profiled.

**Cause, by the code.** A late host tells each relay [how long to pause](relayed-repeats-crowded-out-the-gossip.md). Among 1,000 hosts each call comes through another relay, which has not been told. Every call is then repeated 13 times, and those requests were served in one queue with the gossip.

**Fix.** Relayed requests now [wait behind all other packets](status-deafened-a-busy-host.md), a repeat takes no second place, and they get 10 ms a turn.

The tester proposed to put the pause in the gossip. That would spare the host the reading of the repeats too, but takes seconds to spread and to end, and guards only against this one kind of request.

**Cost.** The host still checks the signature of every repeat.

Test: `test_gossip_overtakes_a_flood_of_requests_which_are_served_a_few_at_a_time_and_once_each`. The find has no script for one machine.
