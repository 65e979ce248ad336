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

**Still open.** At 125 bits a second a stake's share of the air is about one short frame in two rounds, for up to ten wiped neighbours.

**Tests.** tests/benchmarks/test_slow_refills.py, whose slower case is expected to fail, and
`test_where_frames_collide_a_few_stakes_are_a_crowd_if_they_fill_a_slow_channel`.
