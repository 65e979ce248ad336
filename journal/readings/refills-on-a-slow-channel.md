# Refills missed their time on a slow channel

Entry: new

**Found by** an independent tester (a model).

**How it showed.** Twenty stakes with `collisions` at 250 bits a second lost 10 acknowledged readings to two wipes 55 rounds apart.

**Cause.** Stakes kept quiet for a refill only among more than 20. On a slow channel six fill the air, and the wiped stakes' beliefs
collided with their own refills.

**Fix.** Stakes are a crowd whenever the air, and not the budget, limits what they send. That changes nothing at 2,000 bits a second.

| 12 layouts of 20 stakes | runs that lose readings | slowest refill, rounds | open share |
| --- | --- | --- | --- |
| 250 bits a second, before and after | 1, 0 | 52, 33 | 0.55, 0.51 |
| 125 bits a second | 6, 2 | 59, 41 | 0.25, 0.25 |

## At 125 bits a second

On 24 fresh layouts, 4 still lost readings. A frame takes 4 s, and stakes wake at nearly the same moment of every round. So two that repeated in step jammed each other for good: one
log was sent over 30 times before it arrived. And a hub with ten links could pay for only five tries of each.

**Fix.** Where a short frame takes over a fortieth of a round:

- a hushed stake speaks in one round of each two, at random, and sends a late record twice, so that the second outlasts its rival's frame;
- those that are refilling share the air, and the others count for a quarter each;
- a stake's limit leaves time for three quarters of the worst link's tries, at its own share of the air. With ten neighbours that is two thirds of the old limit.

| one wipe, for 48 layouts; the first four rows are 24, doubled | runs not refilled in 50 rounds | readings that took over 30, and over 40 |
| --- | --- | --- |
| before | 4 | 38, 14 |
| random turns alone | 2 | 72, 24 |
| random turns, and frames of 110 bytes | 10 | 112, 36 |
| the air shared among those refilling, alone | 4 | 42, 18 |
| turns, sharing and repeats | 2 | 16, 1 |
| and the lower limit, on other layouts | 0 | 5, 0 |
| and one repeat at most | 0 | 6, 0 |

Repeats were at first bounded only by the budget. Bursts of eight frames then deafened a hub to its answers, and seed 107 lost a reading again. With one repeat, the three hardest layouts
took 40 rounds at most in 21 runs. A longer hush and an earlier roll call changed nothing. The tail is thinner, not gone: no limit makes a lossy channel certain.

**Cost.** At 125 bits a second stakes take a quarter fewer readings. After 15 hours the usable share of six layouts averaged 0.60, where four of them had 0.86 before and 0.48 now.
Leaving time for all the tries closed three of the six almost wholly. At 250 only stakes with 11 neighbours or more take fewer, and faster channels are unchanged.

**Tests.** tests/benchmarks/test_slow_refills.py, and `test_where_frames_collide_a_few_stakes_are_a_crowd_if_they_fill_a_slow_channel`.
