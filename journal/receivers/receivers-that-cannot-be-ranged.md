# Receivers that cannot be ranged

Entry: new

**Found by** an independent tester (a model). All six GPS stakes stood on still ground and lost their ranging, while the ice moved at 2.5 m a day. Coverage fell to 17%, with half the stakes usable.

**Cause.** The other stakes ranged each other, and fixes kept coming, so none allowed for a slip. A stake without fresh ranges already passed on no other's beacon, but a GPS stake still sent its own.

**Fix.** It now keeps its fixes to itself until a range succeeds, and then sends the newest at once. To the rest that is a GPS outage. One that has restarted meanwhile was never placed by its links and does not know,
so its peers also take no beacons over a link whose rangings have long failed.

The tester's three surveys then had full coverage. Five more had 96% or more in every round: with four or five of the six out, with a restart of those or of all, and with an outage that ends.

**Cost.** The survey closes as in a GPS outage. After a slip of 7 m it reopens in about 36 rounds. Retrying the links sooner changed nothing: that is the time for which a mending mesh stays wide.

**Test.** `test_unseen_motion.py::test_fixes_that_no_range_ties_to_the_ice_do_not_hold_it_still`.
