# Normal points

## Problem

Every ranging result was a reading, and [no radio gives back an endless pile](readings-that-pile-up.md). After 14 days on fast ice, two waves
of lost disks cost 49,881 of 345,334 acknowledged readings. Keeping single draws more seldom had hidden slow crevasses.

A link's rate needs all its results, but not one by one. So a stake ranges as often as before, and records means.

## What was chosen

| part | why |
| --- | --- |
| One end ranges at fixed times, and records the mean of an interval | Fixed times make one day's reading much like the last, so that it packs into about two bytes |
| The interval is as short as the room allows for 120 days, and a day at most | One rule serves one-minute rounds and six-hour ones, where every result stays a reading |
| Each link has a Kalman filter with a rate, run afresh over its last eight readings | Both ends get the same range with no state to agree on |
| The newest results become a reading when their mean leaves the trend | It follows a step of any size, the sooner the larger it is |
| Near the limit, days are left out | A map that stays open with looser rates beats one that closes on day 100 |

## Following shear

Sixteen stakes with the estimator taken out, for a day at a shear of 0.04 a day and a bound of 25 m a day. Error is that of the range in use, without the link's bias.
Lag is the part of it that goes with the link's rate, which matters more, since all links lag together. Each row changes the one before.

| | error, m | lag, hours | readings a link |
| --- | --- | --- | --- |
| every result a reading, with a fading mean | 0.11 | 0.8 | 53 |
| normal points; rates shrunk towards zero unless significant | 0.14 | 2.1 | 7.6 |
| no shrinking | 0.14 | 2.0 | 8.3 |
| a usual rate of 5% of the bound, not 2% | 0.13 | 0.7 | 7.3 |
| **an interval no longer than the trend before it, not twice as long** | 0.11 | 0.9 | 8.6 |
| a usual rate of 10% | 0.13 | 0.1 | 9.0 |

A wider prior pays on calm ice, where it carries noise forward: 0.08 m at 2%, 0.11 m at 5% and 0.13 m at 10%, against 0.10 m before.

With whole stakes, `python -m benchmarks.shear --seeds 11-17` gave a mean position error of 0.407 m before and 0.399 m after, with the same estimator. The second row had been
6% worse on three seeds. Readings fell from about 450 a stake in that first day to under 80.

What I had wrong:

- **One prior for all ice.** A link opening at a third of the bound lagged by 0.55 m. A second, lively filter now runs too, and the likelier stands.
- **A mean that is picked for being far out is biased.** Two or three unlucky results broke the trend, and the next ones broke it back: 32 readings in 2.5 days on one steady link. Asking 4.5 sigmas
  of fewer than four results, and probing further instead, left 12.
- **Using a reading before its answer** broke the 30 rounds in a few campaign seeds with 80% loss. Routine readings are in no hurry, and now wait.

## Seasons

`python -m benchmarks.piles` wipes a stake's 12 neighbours, and the stake 52 rounds later.

| survey | fullest | slowest refill, rounds | lost | open share |
| --- | --- | --- | --- | --- |
| 120 days, default bound, no collection; seed 4 | 105% | 30 | 0 | 0.888 |
| 30 days, bound 25, shear 0.01 and 0.02; seeds 2 and 5 | 96%, 93% | 28, 27 | 0 | 0.999 |
| 120 days, bound 25, shear 0.003, collected monthly; seed 3 | 71% | 50, for collected readings | 0 | 1.000 |

Without a collection the middle stake is a third full on day 10, begins to leave out days at about day 65, and stops at about day 105.

The saved cases lose nothing: `pile-default`, `pile-fast`, `drifted-apart`, and `pile-14-days` once [keepers were watched](a-cursor-without-memory.md#second-copies). These runs are of several commits on the way.

## Crevasses

`python -m benchmarks.field season --stakes 300 --days 15 --round-s 60`: the median link has 20 readings, and its rate a half-width of 0.77 cm a day, against 0.9 from 110 before.
The 21 links across the crevasse all have 0.7 or 0.8. An eighth of the other links have over 1.5, which was not traced.

That run did not find its crevasse of 2 cm a day. Nor did the same survey at six-hour rounds, where every result is a reading. On the record of release 0.6.0, the search as it now is finds it on day 15, and that release's
own search by day 9. So the miss lies with the stricter search, more than with the readings.

## The price

- A stake ranges about 8 times an hour on slow ice, against 2. Nearly all of the rise is the watch for a move, not the normal points.
- Results since the last reading are lost in a restart, so a rate can lack a day.
- A scarce radio or a large crowd now stops at its limit, where it used to go on and risk the readings.

## The rules as built

One end ranges each link every two hours, or sooner if the fastest ice could move 0.6 m. Both ends also watch it:
a stake has some result every 12 rounds, and checks all its links after a boot or a surprise.

| a reading is made of | when |
| --- | --- |
| one result | for a link's first three, for a jump, and always for submitted and replayed readings |
| the mean of the regular results, a *normal point* | after an interval that lengthens as room runs short, up to a day. With 12 links and one-minute rounds it is a day from the third day on |
| the mean of the newest results | as soon as they leave the link's trend by 0.1 m more than noise explains |

A normal point has its count and its first and last time; a routine one gives its times to five minutes. Between
readings each link is carried forward at its own rate. Other results change no range. They only show that the trend
still holds, and without them regions widen. Results that are in no reading yet are lost in a restart.
