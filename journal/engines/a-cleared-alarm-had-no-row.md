# After a sim's first day, a dead stake barred its links for good

Entry: sim-1

**Found by** an independent tester (a model), with a stake that died in round 1,450.

**Cause.** Its neighbours raise `cut`, and take that back for `lost`. A map believes a cleared alarm only if the stake had a place in that very wake, since a restart clears alarms too.
From round 1,440 on, a sim leaves out the rows that only carry an estimate forward, so those wakes had none.

**Fix.** A wake that raises or clears an alarm always has its row. Going by the newest earlier row instead would believe a stake that had restarted since.

**Test.** `dies_among_carried_rows`.
