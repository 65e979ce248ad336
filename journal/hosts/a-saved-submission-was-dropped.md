# A submission that was called saved was dropped

Entry: L1

**Found by** two independent testers (models), on real processes.

**How it showed.** A key timed out at its asker, which had crashed, and exited 0 at its other end. That end then lost its disk, and
refused the repeated offer as full or catching up. The asker deleted the last copy: 4 of 4, and 5 of 5.

**Cause.** Either end could call a submission saved, but the asker alone took a refusal as leave to drop it.

**Options.** The other end could take every repeated offer after a restart, as it does for measured readings. It cannot tell a kept
disk from an old one, so any restart under a flood from twelve neighbours would let in their windows: about 100 readings, or
more than its whole limit, by arithmetic. The asker could keep a refused one for good, but then "refused" means nothing. Neither was built.

**Fix.** The asker alone decides, as in a two-phase commit. The other end stores the reading unconfirmed and answers. The asker syncs
that answer before it acknowledges; it had called the reading saved from memory, even if that commit failed. The other end *echoes*
the reading, and uses it and calls it saved once the echo is answered. An echo cannot be refused.

**What went wrong on the way.**

- Prompt echoes took the asker's bytes for their answers. With one peer flooded at 30% loss, the slowest acknowledgement of a run had a
  median of 20 rounds over 24 seeds, against 15. Echoes now wait until the asker has had no queue for six rounds, which gives 14.
- Random stalls and old disks left two ends each holding the other's version of one key, in 4 of 150 runs. The earlier now stands.
- A tester found that rows of release 0.7.0 were taken for promised to nobody, and a collection dropped one. The first commit now lists
  the open submissions that it inherits. Those go as echoes, and are never dropped.

**Tests.** In tests/stake/ledger/test_promises.py: `test_a_submission_that_either_end_called_saved_outlives_a_wipe_and_a_refusal`, and those
on a failed commit, crossed submissions and an earlier release's disk.

The testers' two scripts no longer reach their trigger, as no key exits 0 at the other end while its asker is down and undecided.
tests/engines/test_other_end.py replaces them, on real processes: it repeats settled keys there as well, and wants every one that exited 0 on both disks.
Release 0.7.0 loses 8 in each of its two cases.

**Cost.** A key that timed out at an asker that is down now times out at the other end too. Each submission crosses the air twice. With
eight peers flooded the median above is 18 rounds, against 16. The other end uses a submission at least six rounds later than its asker,
so ranges that are metres wrong on several links can more often pass for a move.
