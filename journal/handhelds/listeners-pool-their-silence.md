# Listeners pool their silence

**The problem.** Under [the lease](clear-ground-is-a-lease.md), a stake needed about five silent rounds to know of an outage, and `check` allows two or three. A stake that restarted as the outage hid it stayed on the map too long.
So did a single silent stake, which raised nothing, and all stakes when the outage lay round the handheld itself.

**Forced.** A strip of 48 stakes has an outage at a random instant of a round: a band, the whole far end, a partition, one stake, two, or all round the handheld. The stakes that it hides restart 0 to 1.7 rounds later.

| | unsafe runs |
| --- | --- |
| before | 17 of 24 |
| listeners pool their misses, and an outage counts as the least evidence among its stakes | 2 of 24 |
| it counts as their sum | 0 of 60 |
| the same, from one onset for all, and with doubts on pulses (kept), on fresh seeds | 0 of 48 |

`test_a_handheld_is_safe_when_stakes_restart_as_an_outage_hides_them` has four of the shapes.

## Why it was no limit

Two silent rounds are a calm run's, 4 times in 100, but only to one listener. A stake has five or six listeners that also hear each other, and they all miss two pulses once in ten million times.
So a pulse now names the stakes that its sender misses, and how long ago it heard them. Whoever has heard one since says so. `silence.py` has the equations.

A surprise of 20 nats comes by chance twice in a billion trials. With about ten trials a wake and 6,000 stakes in reach, that is a false alert in 8,000 rounds. Reports are sent more often when they accuse, so the true rate is higher;
none came in 2 calm surveys of 200 and 600 stakes. Evidence grows by about 30 nats a round at an outage's rim, so a high threshold costs little time.

One or two silent stakes close only their own ground. A handheld runs the same watch on the stakes beside it.

## What failed

- **A sum over silences of any length.** It forgot that chance may choose each length too. A survey with 60% loss had an alert in every edition, and the extra reports cost it 0.06 of its open share. Counting all from one onset mended both.
- **Two silent stakes as an outage.** Two neighbours that rebooted together then closed all the ground behind them.
- **Independent listeners where frames collide.** One collision takes a frame from all of them: 40 of 200 sound stakes were called silent in 150 rounds. There, a missed pulse now counts once, however many missed it.

## Doubts ride on pulses

A young survey of 600 showed three widened stakes for up to four rounds too long. Their bars went in whole tiles, of up to 95 bytes with the frame, and a busy stake gives the map about 30 a round.
Under a lease a bar is now two bytes on a pulse, paid from the reserve. Tiles fell from 1,308 to 551 bytes an hour there, and from 1,713 to 774 in a storm on 500 stakes. Pulses rose from 434 to 573, and from 598 to 832.

## Alerts among stakes with no place

With random faults, seed 901 had 51 unsafe stake-rounds. Most of its stakes gave up their places together in a GPS outage. A stake with no place kept the first alert that it heard, however far off, and with any alert it did not recant again when asked.
So a handheld that was switched on there took the near ground for sound. Such a stake now measures alerts from the last place that it gave, and always recants to one that asks.

## An alert goes twice at once

After a redraw, the forced partition's test failed by one stake-round. The lapse was found in time, but its alert took two rounds over three hops. Under a lease each stake now sends a new alert twice in its first wake, however many copies it has heard.
That mended the test, but not the run of chance below, whose lapse itself came late.

## Where frames collide

There, 7 of 12 forced runs were unsafe, by up to 11 rounds. An independent tester (a model) found three causes.

- **Calm stakes on mains pulsed in random turns.** Only busy ones kept clear of each other. In three calm surveys of 100, all listeners lost 0.96% of pulses. With turns they lose 0.17%, and two in a row 3 times in 35,000. So `COLLIDED` is 0.01, not 0.2.
- **Every listener waited 0.4 rounds for a late pulse.** But a stake keeps to a quarter of the round. A listener in another quarter has only the frame's trip to wait for.
- **A bar on one stake needed the certainty of an alert.** It now takes 10 nats, with listeners counted as independent. That barred 2 of 400 sound stakes in two calm surveys of 150 rounds, which had no alert. No larger one was run, and false alerts grow with size.

To compare options, a calm strip was forked in round 118, and stakes were muted and judged as if they had restarted at once.

| | late |
| --- | --- |
| `COLLIDED` 0.02, and independent listeners for single stakes | 26 of 60 |
| and the shorter wait | 8 of 60 |
| and turns, 0.01 and 10 nats | 7 of 80 |
| and a report on every pulse, or 0.003 (both dropped) | 7 of 80 |
| the whole far end alone, which is the worst shape | 6 of 48; 2 of 24 on default radios |
| the same, with the rim barred at 14 nats (kept) | 3 of 48; 2 of 24 on default radios |

In whole runs, 0 of the same 12 and 1 of 30 fresh ones were then unsafe, by one stake for one round.

The rim is barred on all radios. On default ones it is no cure. The one unsafe run of 90 became safe, perhaps only by the redraw, but the forced partition's test is late by one stake-round with it and without.
Its surprise is 8 nats at the last wakes from which news could arrive in time. The bar at 10 nats is not for those radios: it closed sound ground, and gained nothing in the forks.

## What remains

- **An outage is still sometimes a round or two late,** on any radio: see the figures above. That is no proven limit, since a handheld could close ground on less evidence and open it again. `test_late_news.py` keeps two expected failures.
- **At 60% loss** the same certainty takes three times as long as at 20%, by arithmetic.
- **An outage that began before the handheld came.** No stake pulses until a handheld asks, so until then it has the frames of a calm run for up to two heartbeats. A handheld that shows 2 km within five rounds of arriving cannot have asked and been answered.
- **A usable stake outside its region** is in every frame what a covered one is. `heavy-loss`, seed 1, has one or two such for tens of rounds, and is over 1 in 1,000 by them alone.
