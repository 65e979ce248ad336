# A submission had one copy for 22 hours

Entry: new

**Found by** reading, and shown by an independent tester (a model): one end of a confirmed submission died, the other lost its disk 120 rounds later, and the reading was gone.

**Cause.** A third stake got a copy only once the peer had been unheard for 22 hours.

**Fix.** The other end of an uncollected submission is watched as a keeper is. After 30 silent rounds it is asked. With no answer by round 36 to 46, a neighbour gets a copy, which is released when the end is back.

At first it asked nothing, and copied whenever three heartbeats were lost, and two of the twelve seeds of `test_logs_agree_within_50_rounds...` ended with copies on their way between sound stakes.
Asking after 22 rounds mended that, but sound stakes were then asking each other at the end of 3 of the 15 seeds of `test_only_losing_both_disks...`. The time at which a peer was
last heard was also up to 8 rounds stale. It is now exact for these peers. In a crowd their frames also went unopened, as `test_sifting_changes_nothing...` showed, so a silence
counts only from when the watch began, and their frames are opened from then on.

Measured readings [followed later](a-dead-stakes-readings-had-one-copy.md).

**Cost.** A stake with uncollected submissions looks at its peers every 8 rounds instead of hourly.

**Test:** `test_a_submission_outlasts_the_death_of_one_end...` in `tests/stake/ledger/test_replicas.py`.
