# Taking turns

## Problem

`frostmark-field-small` opened 0.53 of its stake-rounds, where the default hardware opens 0.86. I took its keys away one at a time.
The first column is 300 stakes with its hardware and ice over 100 rounds, and the second is the survey itself, both on seed 1. One run differs from its redraw by about 0.05.

| without | 300 stakes | `frostmark-field-small` |
| --- | --- | --- |
| nothing | 0.55 | 0.53 |
| **collisions** | 0.73 | 0.85 |
| its GPS errors | 0.69 | |
| one-way links | 0.62 | |
| frames that carry further than ranging | 0.60 | |
| 9 bytes of overhead | 0.60 | |
| small frames | 0.57 | |
| answers that cost bytes | 0.52 | |
| all keys of the radio | 0.76 | 0.85 |
| all keys | 0.83 | 0.86 |

So collisions were nearly all that the radio cost. An emulator that forgave 55% of them from round 4 on gained 0.16 and 0.11 on two seeds, and one that forgave all gained 0.23 and 0.15.

## Mesh time

A turn lasts about a second, and clocks may differ by four. So a frame says when it left the air by the sender's *mesh time*, and each stake moves towards the mean of what it hears.
With 2 s of jitter, neighbours agree to about 0.1 s within three rounds. On mains that costs 7 bytes in one frame of eight.

## Two designs

In both, the turn is the wake. [Holding frames](../engines/one-schedule.md) for a turn had halved the open share.

**Reserved turns,** as in LMAC. A stake keeps one of 40 turns, and sends a bitmap of those that it hears. So it learns of hidden senders, and of listeners that miss it.

**Drawn turns,** after NAMA. In each round every stake has a rank and three wishes, from a hash of its tag and the round. A stake works out the turns of all whom it hears or finds in its peers' range lists.
It keeps to one quarter of the round, so that the order of wakes stays much the same. In a model of the air alone, the quarter cost 0.03 of the clear frames, and the range lists gained 0.03.

| open share | none | reserved | drawn |
| --- | --- | --- | --- |
| 300 stakes, 46 rounds, seeds 1 to 5 | 0.23, 0.43 | 0.58, 0.64, 0.59, 0.11, 0.59 | 0.34, 0.64, 0.38, 0.58, 0.43 |
| a crowd of 130 among 250, 60 rounds, seeds 1 and 2 | 0.26 | 0.47, 0.46 | 0.56, 0.64 |
| `frostmark-field-small`, 50 rounds | | 0.36 | 0.35 |
| messages that reach a peer (0.85 without collisions) | 0.60 | 0.81 | 0.75 |
| bytes a round for the schedule | 0 | 4.7 | 1.2 |

Reserved turns deliver more on a sheet, but a crowd has too few of them, and whatever still collides does so in every round until somebody moves. A dead link costs far more than the same loss at random, and acknowledgements need every link.
So the turns are drawn. A crowd's listeners share the turns that their peers leave free, two to a turn. With instants at random the crowd opened 0.52, not 0.56.

**A wrong guess.** Both designs first made things worse, down to 0.00, with a tenth of all links dead. I spent four variants on the reserved turns' feedback.
The cause was the engine, which still woke every stake in every true round. A stake whose turn once crossed a round's edge stayed at that edge, with all the others that had.

## What was left

**The first tie point went out too soon.** Where frames collide the mesh forms some five rounds later. A receiver announced its place in it in round 11, while it had three links or fewer, and that tie point stood for 10 to 25 rounds.
It now waits until 60% of its peers hold it. Seeds 1, 3, 4 and 5 went from 0.34, 0.38, 0.58 and 0.43 to 0.51, 0.57, 0.59 and 0.59.
Less momentum, a higher rank for tie points, beliefs in every other round and fewer vain exchanges each gained nothing that I could tell from a redraw.

**A lost retraction.** A first patch sometimes shows long radios for one round. In about one run in four the allowance for them closed 4 to 13% of the stake-rounds.
I take the cause to be a peer that missed both sendings of the retraction, which now has four. That was not forced.

## Result

| open share | before | after | target |
| --- | --- | --- | --- |
| `frostmark-field-small`, seeds 1 and 2 | 0.53 | 0.72, 0.69 | |
| `colliding-crowd`, seeds 1 to 3 | 0.67 | 0.78, 0.82, 0.82 | 0.85 |
| 1,200 stakes with `frostmark-field`'s hardware, times and storm | | 0.82 | 0.93 |

Both targets are missed. All but seed 1 of the first two rows ran after [the first map's wait](../receivers/a-first-map-waits-for-word.md) and the wider bias, which cost ground of their own.
The first hour is now bound by bytes: after the rush a stake has 88 a round, of which a frame's framing takes 38.

**Tests.** `tests/stake/schedule/test_turns.py`.
