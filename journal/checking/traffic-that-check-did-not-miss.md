# `check` did not judge restored stakes, or miss a killed host's last traffic

Entry: new

**Found by** an independent reviewer (a model), who read every changed checker.

**Restored stakes.** A folder from a backup lacks some traffic, while the acknowledgements of that time come back from the mirror. To stop
a false `counted_twice`, the clause had been switched off for every stake declared to have an old disk. Now only the readings that may
lie in the hole are left out: those acknowledged after the stake's last traffic on record before the crash, and begun before its return.
The rest are counted as ever, also on a replaced machine, which was never judged. With a false clock, the acknowledgement dates the reading.
The hole was still an exemption that 0.7.0 did not have, and no checker may gain one, so it is gone: in a record with normal points,
the only kind whose counts 0.7.0 checked, the hole excuses nothing. Without normal points it is printed as unchecked.

**Open.** That brings back 0.7.0's false `counted_twice` for a restored backup or an undeclared replacement; the message now names that cause.
The record cannot be made to hold the evidence. Copying each stake's count of exchanges to the mirrors would not do, since the far end of a link records
its acknowledgements on another machine, and those can be newer than anything that left the lost one. Writing the missing traffic back from the readings
would make the check pass by construction. Tests: `test_a_restored_backup_excuses_no_normal_point`, which fails with the exemption, and the
expected failure after it.

**A killed life's last parts.** A writer that was killed never closed its list, so its newest parts were excused as those of a folder
copied too early, in silence. The part made from its journal was not listed at all. Now that part is listed, a host that rejoins closes
the lists that are whole, and a listed part that is still excused is printed as unchecked. Refusing those too would refuse every
restored backup that was taken while its host ran.

**Tests:** `test_a_restored_stake_is_judged...` in `tests/record/promises/test_durable.py`, and `test_the_last_traffic_of_a_killed_writer_is_missed`
in `tests/record/test_gaps.py`. **Cost:** one more pass over `traffic/` for each declared loss of a disk.
