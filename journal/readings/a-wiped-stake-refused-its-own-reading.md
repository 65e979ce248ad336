# A wiped stake refused a reading that it was about to get back

Entry: new

**Found by** an independent tester (a model). After a machine was replaced, `submit` of an acknowledged key from that end exited 3, since the other end was full.

**Cause.** The wiped stake went by its peer's notice, though that peer held the reading.

**Fix.** For the 50 rounds of its refill, a stake that began empty answers "later" for a full peer. An old disk cannot be told from a current one, so any restarted stake does the same,
and for 10 rounds after each reading that comes back meanwhile. 25 rounds were tried first: on real hosts the keys came back after 25 to 29, and one run of two still exited 3.
The same holds if the stake is full itself, as its old disk may be.

**Test.** `test_a_wiped_stake_refuses_no_key_for_good_that_its_full_peer_may_yet_give_back`, and `test_nor_does_one_whose_disk_may_be_old`.

**Cost.** A new key for that peer exits 75 in those rounds, or waits them out, and 3 only afterwards.
