# A backup revives a refused submission

Entry: W34

**Found by** an independent tester (a model), on real hosts. A submission waited on `a`'s disk when its host was backed up, and then exited 3. After a collection and a restore, it was offered again and kept. Its key and value stay right.

**Cause.** A refusal is kept only in memory, and a stake offers every unanswered row of the disk that it boots on.

**Rejected.** `b` could keep its refusals on its disk, but cannot promise that across its own old disks. Dropping unanswered rows at a boot would lose those that were acknowledged after the backup.

**Fix.** At a boot, an unanswered submission becomes a question. `b` answers "held" only if it holds it, and never stores it; otherwise `a` drops it. A client that
submits the key again turns the question back into an offer. The question is the cargo `REOFFER`, which submissions did not use, so no frame grows.

Nothing that was promised is dropped: if it was acknowledged, `a`'s disk is old, and so `b` holds it unless both disks were lost.

**Cost.** A submission that timed out, and had not reached `b`, does not outlive a restart of `a` unless it is repeated. No design can keep it: that disk is, byte for byte, the backup of the
history in which it was refused. `test_a_submission_that_returns_with_an_old_disk_is_unused_until_acknowledged_within_30_rounds` asked for just that, so it now repeats the key, and a second case does not.

**Tests.** `test_an_old_disk_does_not_revive_a_submission_that_was_refused`, `test_a_submission_that_was_acknowledged_after_its_askers_backup_is_kept`.

## Four more ways back

**Found by** an independent tester (a model); the first had been foreseen.

| after exit 3, the reading is stored if ... | fix |
|---|---|
| `b` stored an offer, its answer was lost, `b` was wiped and refused the repeat, and `b` returns to a backup from in between | `a` syncs the reading's name with the drop, if another life of `b` refuses than the one first asked. It refuses that echo, and `b` drops the reading |
| a duplicate of the offer reaches `b`'s next life, which has room | for two trips after a boot, 6 s by default, `b` passes over new submissions |
| a collection dropped it at `a` while `b` was silent, and `a` then filled | no refusal is final for a key with an unanswered offer: exit 75 |
| `a` lost its disk during the call, and `b` holds the offer | a call that outlives the stake's process never exits 3; the next call does |

**Tried first.** Never refusing finally after `b` has restarted is simpler. But clients then wait for ever on a full stake, which
`test_twelve_neighbours_that_flood_one_stake_lose_nothing_to_two_wipes` rightly forbids. Refusing echoes by key would lose a reading that was submitted again and acknowledged.

**The limit.** Take the first row, and let `a` too lose its disk after the refusal, while `b` is down. Then `a` has an empty disk, and `b` boots on a disk with an unechoed submission. Now take a second history:
`a` hears the answer and acknowledges, `b` crashes with its disk, and `a` is wiped. Both stakes have the same disks and inputs from then on, and there the reading must be kept. So any design that ever says
*collect first* after `b`'s restart keeps it in both. That takes three lost disks, and the key and value stay right.

**Tests.** `tests/stake/ledger/test_refusals.py`, `tests/engines/host/emulation/test_stake_handle.py`.

## `readings` ignored a final dump's marks

It read the marks of open offers only from disks' files. So it listed an offer that was only in a dump, and let a backup's mark outweigh a dump's confirmation. It now reads both: `a_final_dump_says_which_submissions`.
That costs a second pass over the dumps, if some submission is at its asker alone.
