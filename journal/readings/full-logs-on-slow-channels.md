# Full logs on slow channels

**Problem.** Five stakes at 250 bits a second take readings, and 31 more are then planted among them. That was [called a limit](old-disks-on-a-slow-channel.md), since the five cannot foresee it.
It is none: the newcomers can take no readings, so they have no need of the air.

**Showing it.** With the 50 readings of ten hours, none of 18 runs was late. With logs filled to 90%, 2 of 20 were.
The control, with no newcomers, showed a worse fault. Where three of the five wake in the same eighth of a round, one layout in eight, two refills in five were late.
Their count was within the air's share, so nobody hushed or took turns, and one second of frame met the next in a slot of 7.5 s.

| added one after another | five that wake together: late, of 38 | with 31 planted later: late, of 20, and median rounds |
|---|---|---|
| as it was | 15 | 2; 39 |
| any refill on a slow channel hushes its neighbours | 7 | |
| stakes that are too crowded to take readings keep quiet | | 1; 30 |
| those with logs share the air among themselves alone | | 0; 16 |
| they speak in one round of two, at random | 2 | 0; 13 |

Those two were one layout, which lacked a single reading. The measure counted readings that were on one disk only, so it was narrowed to those on both.

**How quiet.** With a heartbeat an hour, `test_where_a_refill_would_not_get_through...` took 51 readings, over its limit of 50. Presumably restarted stakes counted too few neighbours.
With the usual heartbeat, and the five still sending beliefs, that passed, but 4 of 90 refills were late: the hush lapsed whenever a giver's frames were lost for a few rounds.
So all crowded stakes keep quiet, and send the usual heartbeat except during a hush.

| as built, on fresh seeds | runs | late | longest |
|---|---|---|---|
| five that wake together | 112 | 0 | 45 rounds |
| 31 planted later; three wiped, half wiped, or the rest restarted too | 90 | 0 | 39 rounds |

The old rates would have shown about 44 and 9 times. The margin is thin, so a tail is likely. A wipe in the newcomers' first 12 rounds, while they still count, was not tried.

**Cost.** Stakes that are too crowded send no beliefs and no map. They had no readings, so only their receivers were placed. Channels that are not cramped are unchanged.

**Tests.** `tests/stake/ledger/test_full_logs_on_slow_channels.py`. One seed of each test failed before.
