# A restart forgot a vanished neighbour

Entry: new

**Found by** an independent tester (a model). One stake of 36 vanished in round 60, and the others restarted with their disks in
round 90. None raised `lost` in the next 209 rounds. With a pause in place of the restart, nine did.

**Cause.** A stake suspected only peers that it had heard in this life. Only raised alarms were on the disk.

**Fix.** The ranged peers are kept on the disk, and written when that set changes. A new life waits for each as if it had last heard
it at boot. A stake that finds that it was moved drops the list.

**What lost.** Taking the list from the disk's readings needs no new writes, but has every stake that was ever a neighbour. After a
move that is more than six, which looks like a storm for good, and would hide real losses.

**Cost.** A few more writes in the cold start. **Test:** the last of `tests/stake/test_lookout.py`.
