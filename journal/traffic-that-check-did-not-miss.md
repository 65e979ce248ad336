# `check` did not judge restored stakes, or miss a killed host's last traffic

Entry: new

**Found by** an independent reviewer (a model), who read every changed checker.

**Restored stakes.** A folder from a backup lacks some traffic, while the acknowledgements of that time come back from the mirror. To stop
a false `counted_twice`, the clause had been switched off for every stake declared to have an old disk. Now only the readings that may
lie in the hole are left out: those acknowledged after the stake's last traffic on record before the crash, and begun before its return.
The rest are counted as ever, also on a replaced machine, which was never judged. With a false clock, the acknowledgement dates the reading.
The hole is still an exemption that 0.7.0 did not have; it checked counts only where there were normal points, and there gave the false breach.

**A killed life's last parts.** A writer that was killed never closed its list, so its newest parts were excused as those of a folder
copied too early, in silence. The part made from its journal was not listed at all. Now that part is listed, a host that rejoins closes
the lists that are whole, and a listed part that is still excused is printed as unchecked. Refusing those too would refuse every
restored backup that was taken while its host ran.

**Tests:** `test_a_restored_stake_is_judged...` in `tests/record/promises/test_durable.py`, and `test_the_last_traffic_of_a_killed_writer_is_missed`
in `tests/record/test_gaps.py`. **Cost:** one more pass over `traffic/` for each declared loss of a disk.
