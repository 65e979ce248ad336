# A restart forgot a vanished neighbour

Entry: new

**Found by** an independent tester (a model). One stake of 36 vanished in round 60, and the others restarted with their disks in
round 90. None raised `lost` in the next 209 rounds. With a pause in place of the restart, nine did.

**Cause.** A stake suspected only peers that it had heard in this life. Only raised alarms were on the disk.

**Fix.** The ranged peers are kept on the disk, and written when that set changes. A new life waits for each as if it had last heard
it at boot. A stake that finds that it was moved drops the list.

**What lost.** Taking the list from the disk's readings needs no new writes, but has every stake that was ever a neighbour. After a
move that is more than six, which looks like a storm for good, and would hide real losses.

**Cost.** A few more writes in the cold start. **Test:** the last of `tests/stake/integrity/test_failure_detector.py`.

## Disks that keep only their readings

An independent tester (a model) found two ways to lose that list: an upgrade from 0.7.0, which never wrote it, and a cleaning of `--data`, after which only the logs come back.
A stake that had vanished was then never `lost`, and a handheld routed over it.

A new life now also waits for the stakes in its logs, but for three kinds: those from before its own move, those last read near the limit of range, and all in a crowd.
The alarm comes again about 60 rounds after the restart, and in a crowd it does not. In three small surveys, a handheld showed no ground at all for that long.

That mended only the upgrade, since readings from a host's backup went to the disk unseen. They now reach the lookout, and the search for cracks, which had the same fault.

**Tests:** `test_a_vanished_stake_is_missed_by_neighbours_whose_disks_keep_only_readings` and the three after it. That of a crowd is expected to fail.
