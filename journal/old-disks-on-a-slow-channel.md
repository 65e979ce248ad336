# A dense crowd on a slow channel lost readings to old disks and a wipe

Entry: new

**Found by** an independent tester (a model), on real processes, trying [the shorter hush](a-restart-hushed-a-crowd.md).

**How it showed.** Of 42 stakes at 18 m with `collisions` at 250 bits a second, or 30 at 125, half came back on old disks, and the rest were wiped 52 rounds later. One to three readings were on no disk.

**Cause.** The tester suspected the shorter hush, so that now applies only where a short frame takes under 1/200 of a round, as on the default radio. But the loss is older.
On a slow channel a stake's limit left at least 16 rounds for its histories, even where its share of the air could not pay for the last tries in the rest. No run was traced.

| runs that lose readings, of 20 | 250 bits a second | 125 |
| --- | --- | --- |
| before the shorter hush | 3 | 12 |
| with it, on brisk channels only | 1 | 9 |
| and logs sent back again | 4 | 10 |
| and twice the tries, hushing until round 54 | 1 | 9 |
| and at least 8 rounds for histories, not 16 | 2 | 3 |

**Fix.** The last row. On 13 fresh seeds it took 125 bits a second from 8 to 0, and 250 from 1 to 2. So about one such run in ten still loses a reading, at either rate.

**Tests.** `test_a_dense_crowd_loses_no_reading_to_old_disks_and_a_later_wipe`. Its two seeds at 125 lost readings before; the one at 250 is an expected failure.

**Cost.** Such crowds take fewer readings. Their open share was 0.12 and 0.17, and is the same.
