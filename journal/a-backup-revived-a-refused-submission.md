# A backup revives a refused submission

Entry: new

**Found by** an independent tester (a model), on real hosts. A submission waited on `a`'s disk when its host was backed up, and then exited 3. After a collection and a restore, it was offered again and kept. Its key and value stay right.

**Cause.** A refusal is kept only in memory, and a stake offers every unanswered row of the disk that it boots on.

**Open.** No fix was written. `b` would have to keep its refusals on its disk, which it cannot promise across its own old disks. Dropping unanswered rows at a boot would lose those that `b` has stored.

**Test.** `test_an_old_disk_does_not_revive_a_submission_that_was_refused` is expected to fail.
