# After a restart of a wiped host, spares ousted the keepers of its only copies

Entry: spares-8

**Found by** an independent tester (a model). Two keepers were frozen and their host came back empty, so the spares waited. After one restart of that host they took both keepers' places, and an acknowledged reading was left only in the ousted folders.

**Cause.** The restart cleared `REFILLING`, so two machines counted as missing where there were three.

**Fix.** That state goes by [the synced mark](a-restart-forgot-what-a-host-was-owed.md). It costs nothing more.

**Tests.** `test_no_spare_ousts_the_keepers_of_a_wiped_host_that_has_restarted`, and `test_no_restart_makes_a_host_forget_that_it_is_owed_its_logs`.
