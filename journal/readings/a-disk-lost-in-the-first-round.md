# A disk that was lost in the first round was never refilled

Entry: core-11

**Found by** an independent tester (a model). Twenty stakes lost power at 62 s, and eight came back at 70 s on empty disks. When the others lost theirs an hour later, 23 of 26 acknowledged readings across the middle were on no disk.

**Cause.** A stake that booted within 1.25 rounds carried no stamp, since it had "had no time to store anything". A neighbour that had restarted too took it for a first life, and compared no logs. The sprint acknowledges readings from about 17 s.

**Fix.** Every life is stamped, unless it is new and begins with the survey: see [the decision](a-stakes-past-is-decided-once.md). A host that joins in the first round also holds back a field log's rows, as it does later.

**Cost.** Such a restart now costs what a later one does: two bytes a frame, and a comparison of logs. An empty disk of that round counts as wiped.

**Test.** `test_a_disk_that_is_lost_in_the_first_round_is_refilled`. Release 0.11.0 loses 23 readings in it.
