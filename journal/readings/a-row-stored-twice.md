# A row of a field log was stored twice

Entry: L22, L35

**Found by** an independent tester (a model). A host was replaced by an empty machine, and 11 of 129 rows were then held under two ids.

**Cause.** A host keeps the rows that it has handed out in memory, so after a restart it handed them out again. A stake looked for the row only among the
readings in use, which an empty disk has yet to get back. The ledger could not see that the two were one: each end dates a row by its own clock, and names itself first.

**Fix.** In two places, since either alone leaves a case.

- A host that joins a run withholds the rows from before that until it has its readings back from the other hosts. This covers both ends losing their disks with their machine.
- Word that a row is used can also be lost between two hosts. So the ledger treats two readings of one link with one value and nearly one time as twins. An acknowledged twin
  stands, or else that of the lower address; the other is refused before anything has used it. A reading that an earlier life may have acknowledged is never refused.

**Rejected.** One id for both ends, from the pair and the row's own time. `a` would then not be the stake that ranged, and `check` counts a stake's results against its exchanges.

**Tests.** The two of a row that is handed out again in `tests/stake/surveys/test_field_logs.py`, and `test_a_host_that_joins_a_run_hands_out_no_row_that_an_earlier_life_may_have`.
The first two now tell their stakes that ranges are replayed, as every engine does, and still fail without the fix.

**A first attempt** withheld those rows for good. Another independent tester (a model) started a host six rounds late, and none of a daily log's 87 rows became a reading.

**A dead host** did the same to every host that restarted, as a third tester (a model) found. One that has its own disk now waits only 5 s for a silent machine:
`test_a_host_that_kept_its_disk_waits_only_a_while_for_a_dead_keeper` in `tests/engines/host/replication/test_commit.py`.

**At the upgrade from 0.7.0** about 60 of 68 rows were stored twice, as a fourth found. That release dated a row by the wake that took it, rounds later than a twin may be. A stake is only ever handed a pair's newest row, so
a reading of that value from any later time is that row: `test_a_logs_row_that_an_earlier_release_dated_by_its_wake_is_not_stored_again` in `tests/stake/ledger/test_ledger.py`.

**A row that 0.7.0 had yet to deliver** at the upgrade was stored twice if the other end was handed it first: 1 or 2 rows at 60% loss, as a fifth tester (a model) found.
Its offer looks like a later row of the same value. Asking about it, [as for a submission](../hosts/a-backup-revived-a-refused-submission.md), is not safe: `b` acknowledges a measured reading, so after one lost disk the unanswered row is the only copy.
Refusing every offer that has a later twin is not safe either, since a log can repeat a value. But the slot `inherited` can name the very rows that the old release left unanswered, and now does.
A stake refuses an earlier twin of those alone, in every life. `test_a_logs_row_that_an_earlier_release_had_yet_to_deliver_is_not_stored_again` has 30 draws at 60% loss, with up to two more restarts.

**A row that both ends had lost** could be handed out anew after a restart, if they lost it after the host had given it back. A host now holds each pair's newest row against `acks/` before it hands out any:
`test_a_restarted_host_hands_out_no_row_of_a_field_log_again`. That costs one more pass over `acks/` at each start, with a field log alone.

**Left.** A replaced host withholds those rows while a machine that may keep its readings is out of reach. If the ends are on two hosts, only the one that acknowledged the row has it in `acks/`. The other hands it to the same asker again. In one run with real stakes it got the same id; it gets another if that stake's clock now dates it otherwise. That case of the test is expected to fail.
