# Sifting a crowd delayed a new peer

Entry: new

**Found by** `test_sifting_changes_nothing_through_a_submission_lost_disks_late_gps_and_absent_peers`, where frames collide. The ledger's fill was blamed, but it only showed the difference first.

**Cause.** A peer's frame that states a new spacing can open a place among the peers. A bystander's frame later in the same wake had been set aside by then, so the place stayed with a worse peer until the next one.

**Fix.** A wake in which a peer has such news opens every frame.

## Sifting hid a stake that the lookout was asking after

The same test failed again once the lookout had become a failure detector. An independent tester (a model) logged both runs' lookouts. In round 111 one stake told others that it
missed two former peers, which the stake that opened every frame heard in that round. They had lost their places as peers while they were being asked after, and their answers were set aside as bystanders'.
So a crowd could raise `cut` about stakes that were talking. The sieve now opens the frames of every stake that the lookout misses, as it does for the ledger.
