# A dense crowd on a slow channel lost readings to old disks and a wipe

Entry: L31

**Found by** an independent tester (a model), on real processes, trying [the shorter hush](../radio/a-restart-hushed-a-crowd.md).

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

**That left** a gap: a link gets about 12 tries, and in a crowded part of the round all can fail.

**Tests.** `tests/stake/ledger/test_slow.py`. **Cost.** On a slow channel even one restart hushes the crowd until its repairs are answered.

## Taking no readings

Those crowds had acknowledged 13 to 37 times their limit, in the rounds before they had heard each other. And the fault was wider than thought: with half wiped and the rest restarted, 42 stakes at 500 bits a second lost readings
too, and so did 20 stakes 45 m apart at 250, and once four stakes at 125. In those four the bytes were few. They woke in the same eighth of a round, and jammed each other.

**Fix.** A channel is *cramped* if frames collide and a short one takes over 1/200 of a round. There:

1. A stake takes no reading for 12 rounds after a boot, while it counts its neighbours.
2. It takes none at all unless a frame gets through in 35 rounds with odds of 1 - 1e-5, against the rivals of a crowded slot (`Means.gets_through`). It says so. On a slow channel its limit fits 35 rounds, with no floor.
3. One restart has every unheard peer refilled, and a wiped stake among few neither sits out rounds nor announces itself more rarely. Two of the traced losses were givers that never heard of the wipe.
4. Uncollected readings go without a cursor, which saves two legs. This was not measured apart.

| rivals allowed for | runs that lose readings |
|---|---|
| none: 0.8.0 | 7 of 60 on the five cramped layouts, with half wiped and the rest restarted |
| a slot's mean, with step 1 | 1 of 6 with 25 stakes at 500, and 1 of 6 with 20 at 125 |
| twice the mean | 1 of 80: the four stakes at 125 |
| the mean and 2 deviations | 0 of 96, but 25 stakes 45 m apart at 500 are closed: open share 0.17, against 0.61 |
| the mean and 1.3 deviations | 1 of 120: six stakes at 250, whose giver never heard |
| **the same, with step 3** | 0 of 160 just under the limit (6 and 8 stakes at 250, 14 at 500); the slowest refill took 37 rounds |

The 1.3 was chosen on those runs. On 20 fresh seeds each, six layouts then lost nothing, where the old rate would have shown about ten times. The four dense crowds took no reading. The 20 stakes 45 m apart at 250 took 14, and had them back in
23 rounds at most. And 34 stakes at 1,000, just under the limit, took 492, and had them back in 40.

**Cost.** Surveys that are refused open nothing. The dense crowds had opened 0.09 to 0.23, mostly their GPS stakes. But 20 stakes 45 m apart at 250 bits a second had opened 0.49, and lost readings in 1 run of 12.
Longer rounds lift the limit. Other cramped surveys begin 12 rounds later. The scoreboard's `demo`, `colliding-crowd`, `heavy-loss` and `storm-and-surge`, on seed 1, are unchanged in every column but CPU.

**A cheaper form, not tried.** Only the stakes of a crowded slot need refuse, and each could count its own rivals from the times at which frames arrive. But those are the stakes that it hears least.

**Tests.** The last five of `tests/stake/ledger/test_slow.py`. `test_a_dense_crowd_loses_no_reading_to_old_disks_and_a_later_wipe` now asks that nothing is acknowledged. `test_no_reading_is_lost` asked for over 100 readings at
250 and 125 bits a second, which cannot be protected. It asks the same at 500, and its old cases now ask for few readings and no loss.

## Saying why

**Found by** an independent tester (a model). Only the stakes' logs named the cause. `run` said nothing, and `status` asked for a collection, which does not help, with stakes at 5,730%. Such a stake now
reports an infinite share, and both name the cause and the remedy. The test is `test_stakes_on_too_slow_a_channel_are_named_as_such_and_not_as_needing_a_collection`.

**Late neighbours.** Five stakes at 250 bits a second took about 30 readings before 31 more were planted around them, and then stopped. Six such runs lost none to wipes 54 rounds apart, but that is not assured.
Until the crowd comes, those five have the inputs of a survey to which none ever does, so no design that maps the one can refuse in the other. Collect before planting more.
