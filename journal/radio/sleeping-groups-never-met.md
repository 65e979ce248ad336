# Two sleeping groups stayed deaf to each other

Entry: stake-1

**Found by** an independent tester (a model). A pair of stakes on batteries lost their disks in a partition, and restarted with clocks 30 s fast. For 60 rounds after the heal neither side
heard the other. Their neighbours then lost their disks, and 11 acknowledged readings were gone.

**Cause.** The pair founded a mesh time of its own, whose window missed the others'. Only a stake that heard nobody swept widely for other times. With one companion it swept for 0.5% of the time.

**Fix.** A stake that has missed a peer for eight rounds listens throughout, outside its allowance. It is the holder that must search: a wiped stake cannot know whom it lacks. After a day the readings
have a copy at a third stake, and it sweeps for 15% of the time. So does a stake with no place.

**What lost.** By arithmetic, a sweep of 15% alone catches one frame in 50 rounds on a single calm link. Calling at a new phase in each round costs 7.6 mW in wakes, and bytes too.

**Cost,** at the default prices: each peer of a stake that is gone for good draws 13 mW more for a day, which is 0.4% of its battery, and about 2 mW more from then on.

**Test:** `tests/stake/schedule/test_search.py`.
