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

## Traced

In the late runs the giver's frames all collided. Stakes wake in fixed eighths of a round, and where eight or ten share one, under a tenth of their frames arrive. Three things wasted the rest:

- the hush began only when a repair was 12 rounds old, and ended at 44;
- everyone spoke in every second round, twice;
- a roll call presumed every hushed stake to have restarted, and went on repairing it after it was heard in its old life.

**Fix.** On a slow channel any repair hushes the crowd from its first round to its fiftieth, and the roll call waits 4 rounds. A stake speaks in one round of four, or of six if it is likelier to
lack readings than to hold them, with up to four links in a frame. On any colliding channel a presumed restart is taken back when the peer is heard unchanged.

| runs not refilled in 50 rounds, of 24 fresh layouts, before and after | 42 stakes at 250 bits a second | 30 at 125 |
| --- | --- | --- |
| half on old disks | 1, 0 | 5, 0 |
| half wiped | 1, 1 | 6, 1 |
| half wiped, and the rest restarted | 9, 2 | 12, 7 |

Twenty stakes 45 m apart at 125 had none of 12 either way, and took 25 rounds on average where they took 21.

**Tried, with no gain.** Frames of six links; a smaller share of the air for late listeners, which was worse; wiped peers ahead of kept ones. Turns by rank among those that wake together, which a stake cannot know, still left 1 run in 24 late.

**Still open.** A link gets about 12 tries, and in a crowded part of the round all can fail.

**Tests.** `tests/stake/test_ledger_slow.py`. **Cost.** On a slow channel even one restart hushes the crowd until its repairs are answered.
