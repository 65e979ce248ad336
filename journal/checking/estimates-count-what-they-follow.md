# A torn copy is known by what its estimates came after

Entry: W14

**The problem.** A slow copy of a running folder takes `acks/` early and `estimates/` late. If it also took `parts/` early, it looked like a survey with
nothing new to report, and `route` answered. [The earlier fix](../routes/routes-from-a-torn-copy.md) needed the estimates to be two parts beyond their list.

**Options.**

| design | why not |
| --- | --- |
| Each part of `estimates/` counts its own writer's acknowledgements | Enough for the sim. On a host, readings and estimates have different writers, in different processes. |
| A heartbeat in the readings' journal, held against the newest estimate's time | It needs a tolerance. A supervisor that waits on a sync at high speed-up would have its own live folder refused. |
| Each part names the sizes of the lists | Lists are not synced, so a power cut would make a sound folder look torn. |
| **Each part counts the synced rows of every writer of its machine** | Chosen. No time is compared, so nothing is tuned. |

Writers pass their counts through a file of 48 bytes beside their journals. The same file gives the counts at which the present journal began, which covers a copy that took only `journal/` late.
Estimates are now the last table of a part to be written, or a reader of a live sim could see the count before the rows.

**A wrong guess.** I first counted all of a writer's rows. The test with a late `journal/` then passed for whole: the new journal's row made up for the missing part's. A count now names how many parts it covers.

**Limit.** A copy whose estimates are as old as its readings is whole, only old. `route` says so by its time.

**Tests.** The last of `tests/field/test_stale_records.py`, and `test_a_copy_that_took_its_lists_and_readings_one_part_before_its_estimates_is_refused`.
