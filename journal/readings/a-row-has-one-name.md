# A field log's row has one name

Entry: a logged row

**Problem.** Both ends of a link lose their disks, and a host hands them its newest row again. [Bystanders gave the first reading back](a-row-that-only-bystanders-knew.md), and the ends waited 15 rounds for that.
An independent reader (a model) silenced the bystanders for 20 rounds, and got a second reading on three seeds of three.

**Cause.** A reading's id is its two ends, its time and its range. The end that was handed a row named itself first, and dated it by its own clock. So one row had many possible names, and only memory could keep it to one.
Every earlier fix added a place that remembers: the other end, the host, and then the bystanders. Each can be lost or be out of reach.

| option | verdict |
| --- | --- |
| Wait longer for the bystanders | No wait is long enough, and a row with no copy would wait for good. |
| Keep the asker as `a`, and sort the ends only in the id | Not built. The ledger would hold two readings under one id, so a refill could put both on a disk. It also needs a flag on the air and on the disk. |
| **The reading is made of the row alone** | Built. It has the lower address as `a`, and the time that the row states. |

I had rejected this design twice, because `check` counts a stake's results against its exchanges, and took `a` for the asker. That was a wrong guess at its cost. The end that did not ask is the one that acknowledges, and `acks/` names it.
So with a field log `check` takes the other end, and counts exactly as before, also in older records.

**The ledger** needed two changes. Whoever holds a measured reading unconfirmed offers it, whichever end is first. And if both ends were handed the row, an offer of the very reading that a stake is itself offering is taken as new, and acknowledged.
If the two offers cross, both ends acknowledge the same id, as a crash could already make one of them do.

**What went.** The giving back, the wait of 15 rounds for it, and their traffic after every restart. A row no longer takes on the error of a stake's clock, which could be minutes.

**What stays.** No format changes, and no stored reading is renamed. The search for twins now serves only for what releases up to 0.10.0 stored, so an upgrade does not store those rows again.
Such a row still gets a second name if both its ends lose it after the upgrade, and a host also loses its note of the row. Its old name holds a clock's error, which nothing can work out again from the row.

**Tests.** `test_a_row_is_one_reading_though_its_ends_lose_it_and_all_who_have_a_copy_are_silent`, and `test_a_logs_row_is_acknowledged_and_used_once_whichever_ends_are_handed_it`.
