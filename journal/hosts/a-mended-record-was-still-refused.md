# A mended record was still refused

Entry: new

**Found by** an independent tester (a model). A host [set a damaged part of `acks/` aside](a-damaged-part-keeps-a-host-down.md) and recorded its readings again, yet `check`, `status` and routes refused until `parts/` was edited by hand.

**Cause.** Nothing showed that every row had come back.

**Fix.** `parts/` counts each part's rows. A life counts the rows that it records from no later than the lost parts' end, and marks those parts as mended once it has as many.

**Left.** Parts that 0.9.0 wrote have no count, and a life that is killed half way loses its own. Estimates cannot be made again, and may hold a vanished stake's last place, so that refusal stays.

**Tests.** `an_old_part_of_its_acknowledgements_is_damaged` and `do_not_all_come_back` in `tests/engines/host/replication/test_commit.py`.
