# A slip while the stakes were off

Entry: H10

**Found by** an independent tester (a model). Stakes that were off for 23 hours while their ice slipped 12 m restarted, and claimed their old place. Coverage was 53 to 80% on three seeds of four.

**Cause.** Links inside the block still held, and patches at its edge were laid out from stored ranges. `Slip` covers that after a pause or a silence, but began anew in each life.

**Fix.** `Slip` starts from the time of the last evidence on the disk, and compares fresh ranges with the stored readings. Six seeds now have 100% in every round.

**Test.** `test_lively_ice.py::test_stakes_that_restart_after_their_ice_slipped_do_not_claim_their_old_place` (67% before).

**Cost.** After a downtime in which the fastest ice could move over 0.8 m, stakes reopen as slowly as after a pause: up to 45 rounds if ranges have jumped. The case's open share fell from 0.66 to 0.56.
