# After a restart of a wiped host, flat batteries were full again

Entry: spares-12

**Found by** an independent tester (a model). A wiped host's stakes rightly waited for its log, which says which batteries are flat. After one restart a flat stake ran and answered, though no log had come back.

**Cause.** The second life took its disk for whole, and skipped the wait. It would likewise have handed out a field log's used rows again.

**Fix.** Both go by [the synced mark](a-restart-forgot-what-a-host-was-owed.md).

**Cost.** Stakes on batteries stay off until a keeper answers, as the manual always said.

**Test.** `test_no_restart_makes_a_host_forget_that_it_is_owed_its_logs`.
