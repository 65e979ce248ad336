# One second in two lives

Entry: new

**Found by** a developer (a model), whose runs broke `durable` 4 times in 10 when all disks were wiped and all clocks reset. It is open.

**How it shows.** With 50 stakes, wiped and reset in round 4 or 16, 5 runs of 5 had 1 to 6 reused ids among about 780 readings. Their clauses were `reused_id` and `value`, never `lost`.
After a wipe in round 4, 78% of all readings were acknowledged over 200 s from their date; after one in round 16, 21%.

**Cause.** The first guess was a reading that had been dated ahead. It is the later one that is dated back. An empty disk and a clock at zero look like the survey's start, so the stake takes its time as proven and ranges at once.
Both lives read each link in their first three minutes, and an id is only the two ends and the second. The epoch falls for the same reason.

**What becomes of the two,** from reading the code but for the last row:

| where | result |
| --- | --- |
| `readings` | lists both, and adds `@` and the range to their ids |
| `import` | keeps the second in `conflicts/`, and exits with 1 |
| one log, or the spares | holds the first, and answers for the second without storing it |
| a collection from a disk that has both, in two logs | gives one |

**Options, none built.**

| option | obstacle |
| --- | --- |
| The range in every id | Stored tables and users' lists have the old ids. A disk's key is the ends and the second too, so it needs a new format. |
| No readings before word of a receiver, at a first boot too | Every cold start is slower, and an error of under five minutes still stands. |
| `each_once` tells measured readings apart by their values | It mends only the last row. |

**Tests.** `tests/open_bugs/test_lost_disk_and_clock.py`, all expected to fail.
