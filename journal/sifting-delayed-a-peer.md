# Sifting a crowd delayed a new peer

Entry: new

**Found by** `test_sifting_changes_nothing_through_a_submission_lost_disks_late_gps_and_absent_peers`, where frames collide. The ledger's fill was blamed, but it only showed the difference first.

**Cause.** A peer's frame that states a new spacing can open a place among the peers. A bystander's frame later in the same wake had been set aside by then, so the place stayed with a worse peer until the next one.

**Fix.** A wake in which a peer has such news opens every frame.
