# The dead closed a third of the map

Entry: new

**Problem.** A field survey of 20,000 stakes (`frostmark-field`, seed 145730), of which 1,000 died in round 72, ended with 0.82 of its stakes usable and 0.32 of its ground clear. It had no gap, and `cut` alarms named 1,373 stakes.

**The alarms.** My first guess was that most were false. But 980 of the named stakes were dead, and had 9,454 of the alarms. A death is called `lost` alone only if no other stake within three hops went with it, and at 5% nearly all have company.
The other 430 alarms were about 392 living stakes. Two thirds of those were under 30 rounds old, so they come and go. That run's air was overloaded, and I did not trace them further.
Calm runs of the full `frostmark` end with such alarms about 154 to 170 stakes. Two runs of its 600-stake version, with storms of 40 and 240 rounds, ended with none, so those are still not traced.

**Cause.** Each cut link bars 48 m round its middle, so a dead stake's ten links closed three times as much as its own disc. [Links round it that have held](a-small-disc-for-a-dead-stake.md) lift that, but only once they have been read twice.
A steady link is read about daily. Six hours after the deaths, 43% of the living links had no newer reading, and only 44 of the dead were wholly enclosed.

**Decision.** Everywhere else, the map takes a usable stake's silence about a link as word that it holds. So it does here. Take the links between usable stakes that were read before the death, have no alarm, and whose ends have had evidence for 30 rounds since.
A gap that took the stake cannot leave the cell that those links draw round it, or one of them would have told. So its cut links bar only that cell, its *pen*. Its own disc stays until the readings come, as for a lone death.

| rejected | why |
| --- | --- |
| Bar nothing for a cut link to a stake that has stopped | An office cannot know that it has. And a few stakes at the survey's edge may stand beyond a gap: no cell goes round those. |
| Shrink the disc by the same evidence | A gap under a metre raises no alarm, and only readings show it. |
| Have stakes read their links again after a neighbour's death | It would lift the discs too, but costs air in just the runs that have none. Not tried. |

## The closed ground, by cause

Shares of the 3,667 ha between all stakes, on the same record. Each row counts only what the rows above have left. The storm lasts from round 120 to round 360.

| round | 118 | 240 | 420 | 480 |
| --- | --- | --- | --- | --- |
| not between usable stakes, or where another may stand | 0.04 | 0.08 | 0.13 | 0.15 |
| the discs of the dead | 0.17 | 0.16 | 0.16 | 0.16 |
| their cut links, before | 0.31 | 0.28 | 0.24 | 0.24 |
| their cut links, now | 0.02 | 0.03 | 0.03 | 0.04 |
| living stakes' cut, overdue or deserted links and the storm's district, now | 0.03 | 0.21 | 0.12 | 0.12 |
| necks beside those, now | 0.01 | 0.01 | 0.02 | 0.03 |
| **clear, before** | 0.43 | 0.31 | 0.33 | 0.32 |
| **clear, now** | 0.73 | 0.51 | 0.54 | 0.51 |

In round 480, 1,791 stakes had no place, and 2,289 links to living ones counted as deserted. Another 600 or so cut links stayed barred since a stake without a place had taken their alarms back, which looks like a restart. I left both, since a bank that a gap has carried off looks the same.
The pens of 1,000 dead stakes take 7 to 9 s on a busy machine, of the 30 to 35 s for that moment's ground.

## With a true gap

Four of 70 stakes died in round 60, two of them on the line where a gap opened at that instant. Each row is one seed, from 7201 on, with both rules on the same record. No map showed any of the gap in rounds 90 to 150, at every fifteenth.

| gap | radio | clear in round 150, of about 11 ha: before, now | the same at the office |
| --- | --- | --- | --- |
| none | mains | 1.6, 9.3 | 1.6, 6.2 |
| none | batteries, collisions | 3.1, 10.4 | 0.7, 2.4 |
| 1.5 m | mains | 2.2, 6.9 | 1.7, 3.0 |
| 1.5 m | batteries, collisions | 3.3, 6.0 | 0.7, 1.8 |
| 3 m | batteries, collisions | 0.0, 2.2 | 0.0, 0.0 |
| 20 m | mains | 2.2, 7.0 | 0.0, 0.0 |
| 60 m | batteries, collisions | 0.0, 0.0 | 0.0, 0.0 |

**Tests.** The last two of `tests/field/zones/test_dead_stakes.py`.
