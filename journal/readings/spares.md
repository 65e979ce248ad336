# Spare copies of a lost stake's readings

## Problem

[The season's audit](../checking/auditing-the-season.md) lost 506 and 674 acknowledged readings. A stake was gone for good, and days later a third of the
disks were wiped. Each link of the lost stake had one end and one keeper left, and a third of the wiped ends had a wiped keeper.
`durable` exempts none of that: the two ends lost their disks days apart.

No design keeps that promise against every fault, since one may wipe all disks at once. The aim was that only a fault of about
that size should break it.

## Options

| option | why not, or what it gave |
| --- | --- |
| More keepers, each with its own log | Each adds the log to two stakes' debts. Eight keepers for a tenth of the stakes would more than double the debt, by arithmetic, and a wave that takes half would still beat all eight on one link in 256. Not built |
| A chain of keepers that leads away | The same debt, and it needs a sense of direction that the ledger lacks. Not built |
| Asking for a collection | No crew comes within 50 rounds |
| **Broadcast, and let every hearer keep it** | One frame makes ten copies, and disks are large. Built (commit 7a6892e) |

Spares get no answer and count against no limit. The keeper stays, since with two or three stakes only answers make a copy sure.
Spares must also move: when half the disks go and then the other half, every disk has been empty. So any restart has its neighbours say
their spares again. A stake drops one from its queue once it has heard it three times, so a neighbourhood shares the work.

## How far, and how fast

`python -m benchmarks.orphans` loses 15 of 150 stakes, and wipes the rest from a day and 54 rounds later, with one-minute rounds.
Readings lost in each run; each row adds to the one before.

| | random halves | a random 80%, then the rest | the fifth nearest a lost stake | the nearest half, then the rest |
| --- | --- | --- | --- | --- |
| two relays, seed 1 | 0 | 0 | 0 | 305 |
| eight relays, and four after a restart; seeds 1 and 2 | | 0, 0 | | 57, 21 |
| the same, seeds 41 and 42 | 0, 0 | 0, 10 | 0, 0 | 5, 13 |
| **two thirds of a stake's bytes, not one** (commit 369db10); seeds 41 to 44 | | 0, 0, 0, 0 | | 0, 24, 0, 0 |

A settled stake sends only on every fifth round, so the larger share also needed credit for the rounds that it slept through.

The last column is the limit. A second wave there needs all that one half of the survey holds to cross a single front within 50 rounds.
The run that still loses readings was not traced.

Room is bounded: a stake keeps spares up to four times its limit, over the root of the hops that they have come. So late in a season, or where
shear parts many links, they stay nearer home. The price is in `icestake readings`, which has a row for every spare.

`python -m benchmarks.audit season` loses nothing on seeds 9110, 9612, 9701 and 9702.
