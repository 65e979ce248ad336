# Acknowledging on a scarce radio

## Problem

A reading that an estimate uses must be acknowledged within 30 connected rounds. The asker used its reading at once, and
[two kinds of survey](who-acknowledges.md) missed the 30 rounds. All figures are from the sim engine, on the cases of
`python -m benchmarks.acknowledgements`. A link's outages do not count as connected.

The causes differ, as the bytes of single late readings showed round by round.

- **900 bytes an hour.** The asker could pay for four or five frames in 30 rounds, since each carried several offers and
  it went on ranging between them. At the edge of range, five losses in a row are not rare.
- **A crowd with collisions.** 250 neighbours at 140 bytes a round need 2.3 times the air that there is. Lost offers were
  repeated, lost ranging was retried, and the budget never let up: a reading cost 323 bytes of ledger instead of 25.
  The late readings were a symptom. After 180 rounds, 4% of the crowd was usable.

## Sharing the air

A stake counts the senders that it hears and slows its refill, so that together they fill a fixed part of the air. The
16 lowest addresses are everybody's peers, and get more. Seed 201, with 250 and 110 neighbours; readings stored late, and
open share. All rows but the first two also hold readings back, as below, where the stake hears over 30 others.

| part of the air | a listener's share, against the backbone's | 250 neighbours | 110 neighbours |
| --- | --- | --- | --- |
| no limit | | 3,060; 0.26 | 592; 0.81 |
| 0.4 | 0.25 | 469; 0.58 | 93; 0.89 |
| 0.4 | 0.25 | 503; 0.55 | 87; 0.86 |
| 0.25 | 0.25 | 291; 0.19 | 59; 0.85 |
| 0.55 | 0.25 | 724; 0.48 | 171; 0.84 |
| 0.4 | 1 | 746; 0.30 | 144; 0.79 |
| 0.4 | 0.12 | 401; 0.44, `honest` broken | 73; 0.86 |

0.4 and 0.25 were kept. Sending each answer in two frames then raised the open share on all of four further runs, by
0.015 to 0.10. The limit only ever lowers the refill, so it cannot break the budget.

## Holding readings back

No pace makes every reading punctual: a listener in the crowd still gets only a few tries. So on such a radio the asker
keeps a reading from its estimator until it is answered. That had been tried, and had doubled the readings, because a
stake with no range for a link asked again. Now it does not range a link that has an offer waiting.

At 900 bytes an hour, on seeds 201 and 202:

| rule | stored late | open share |
| --- | --- | --- |
| as it was | 14, 11 | 0.32, 0.28 |
| hold back | 15, 18 | 0.26, 0.29 |
| that, and send smaller frames sooner | 31, 47 | 0.12, 0.15 |
| that, and overdue after two rounds, not five | 10, 9 | 0.24, 0.32 |
| that, and wait ten rounds for an answer, not four | 31, 32 | 0.26, 0.24 |
| that, and range only when no offer waits (kept) | 3, 3 | 0.29, 0.31 |

Each of the last four rows adds one rule to the second. Smaller frames were the first guess, and the worst: a frame
costs 27 bytes before its contents.

A like limit in crowds, of four waiting offers, cut the readings stored late from 927 to 609 on twelve layouts. But it
broke `honest` on two of them, against none without it. An earlier breach under that limit was traced: landmarks 100 to
300 m wrong began at a few stakes and spread through the crowd, probably from a patch with few links. It was dropped.

## Always with collisions, or only in a crowd

Holding back only where a stake hears more than 18 others is nearly free: 0.932 against 0.938 on twelve layouts with
collisions and no crowd. But 4 to 12 readings a run were still used late in the dense crowd. Their askers stood at its
edge, or had not yet heard enough of it to know. Holding back whenever frames can collide leaves none, and is simpler.
It costs 0.018 of open share over 180 rounds where there is no crowd, all in the cold start. The promise has no
exceptions, so that was chosen.

## Result

The layouts of the first and third rows played no part in any choice. Before, then after:

| case | layouts | used and late | stored and late | open share |
| --- | --- | --- | --- | --- |
| `budget` | 6 | 124, 0 | 0.48%, 0.15% | 0.234, 0.280 |
| `crowd`, first 70 rounds | 12 | 2,182, 0 | 2.7%, 1.1% | 0.493, 0.523 |
| `dense-crowd` | 4, 8 | 12,894, 0 | 35%, 5.8% | 0.266, 0.493 |
| `collisions` | 12 | 0, 0 | 0, 0 | 0.938, 0.920 |

With the default radio, four layouts gave the same figures before and after.

## What is still missed

- Seed 241 broke `honest` in `budget` and in `collisions`, both before and after.
- One dense crowd of the eight was still not mapped at all after 180 rounds.
- A stake cannot foresee a `loss` fault. With 0.8 on every link for 80 rounds, 39 of 5,747 readings were used and late.
- At 900 bytes an hour, 158 rounds do not refill a fifth of the disks: 69 and 119 readings were at one end only
  when two runs ended, against 85 and 152 before.

## A reading in use when extreme loss begins

In about 3 campaign seeds of 1,000, such as 307 and 412, a first reading is used at once, and a fault that loses about nine frames in ten begins before it is delivered. Nothing that the
stake has seen could tell it so.

| option | late | cost |
| --- | --- | --- |
| as it is: one try a round from the eighth | both seeds | |
| three more frames a round from the twelfth (commit 7add95d) | 412 | The bytes run out. Open share of seed 307 fell from 0.703 to 0.679 |
| use no reading before its answer, and repeat each answer (commit 5d1a629) | none can be | 0.8 rounds of every cold start |

On 16 layouts of 300 stakes, a stake was closed for 5.9 rounds as it is, and for 6.9 when waiting. Repeating the answer made that 6.75, and hurrying it gained nothing.

Only the last option keeps the promise, and it deletes three rules. It was taken out again because it changes every seeded run, and eight tests of the estimator and the alarms then fail. Those
that were traced are tails of their own parts: a crowd's coverage of 84% in its tenth round, one stake misleading for a round beside a bad receiver, and a false `lost` at a storm's edge. Whether waiting makes
such tails likelier was not measured. The wait has since been [put back](using-a-reading-before-its-answer.md).

A flood of submissions at 30% loss was late in 1 seed of 16. Since every answer of a frame is repeated, and not only its last, 48 fresh floods have none late; the slowest took 29 rounds.
