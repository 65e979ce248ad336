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

**Left.** `b` stores an offer, its answer is lost, `b` is wiped and refuses the repeat, and `b` then returns to a backup from in between. It echoes the reading, and `a` takes it. That needs two lost disks at one end; not mended.

**Tests.** `test_an_old_disk_does_not_revive_a_submission_that_was_refused`, `test_a_submission_that_was_acknowledged_after_its_askers_backup_is_kept`.
