# On shared air, a cold start is short of bytes and not of wakes

**Problem.** Where frames collide, a first place comes in round 17, against 4 with [the sprint](../localization/a-sprint-to-the-first-map.md). Real stakes expect collisions, so the sprint helped only the emulator.

## Quicker turns: all lost

A round's turns can be drawn twice or three times in a round, and one frame in each is about what the air carries. I expected that to gain four to seven rounds.
`benchmarks/tradeoffs/patches/quick-turns.patch` has it, on `28a3cdbb`, with the variable `X` for the first three columns. These are 1,000 stakes with five receivers and `frostmark-field`'s hardware, on batteries, for 30 rounds of seed 1.

| wakes in each of the first 16 rounds | frames in a wake | waits for whole lists, and repeats nothing | open share | usable in rounds 20; 30 | variance in round 20 (m²) |
| --- | --- | --- | --- | --- | --- |
| **1, as built** | any | no | 0.256 | 0.52; 0.70 | 1.25 |
| 2 | 1 | yes | 0.203 | 0.01; 0.78 | 1.83 |
| 2 | 2 | yes | 0.091 | 0.15; 0.27 | 1.63 |
| 3 | 1 | yes | 0.014 | 0.01; 0.08 | 3.27 |
| 2 | 1 | no | 0.178 | 0.22; 0.62 | 2.02 |
| 2 | 2 | no | 0.148 | 0.25; 0.44 | 1.70 |

Links came only about a round sooner, since an offer and its answer are lost as often at any pace. Patches were then built from fewer lists, so first images were wider.
And a wider image needs more [steps](steps-are-what-the-first-hour-lacks.md), for which the first hour has no bytes. A step costs about 90, and from round 20 a stake has about 87 a round.

## Fewer bytes

So each 90 bytes that are saved early are one more step. The same ground, for 45 rounds, by which time [retelling at once](../readings/retell-at-once.md) had doubled what a reading costs:

| seeds 1 and 2 | open share | usable in round 25 | usable in round 45 | steps a round, 20 to 30 |
| --- | --- | --- | --- | --- |
| before | 0.270, 0.215 | 0.27, 0.32 | 0.74, 0.49 | 0.3 |
| For 60 rounds, a young link's result is a reading at once only if it leaves the trend | 0.412, 0.246 | 0.44, 0.18 | 0.86, 0.69 | 0.55 |
| **and a patch that amends one of the last 12 rounds is sent once** | 0.471, 0.349 | 0.71, 0.49 | 0.92, 0.78 | 0.65 |
| and a first beacon is sent once, not twice. Not kept | 0.475, 0.279 | 0.74, 0.36 | 0.91, 0.63 | 0.66 |

A redraw moves these shares by up to 0.05. A stake makes about as many exchanges as before, but no young link has a second result of its own after 18 rounds. The watch and the hourly range come to it within about 40, and its rate is known later.

**A first version** let all those readings fall due in round 60. Steps round a net then fell from 0.63 a round to 0.09, for ten rounds. Each link now waits for 60 to 120.

## A district

`field-district` (seed 1) on batteries, for 105 calm rounds. Both runs have [the net's changes](a-net-on-batteries.md), and other parts of the stake changed between them too.

| | open share | plain ground usable in rounds 20; 30; 45 | rounds lost: plain; rims; nets | stakes that raised `cut` |
| --- | --- | --- | --- | --- |
| before both changes | 0.623 | 0.42; 0.52; 0.85 | 31; 39; 63 | 10 |
| after | 0.716 | 0.66; 0.85; 0.93 | 24; 27; 49 | 5 |

On mains, before readings were retold at once, the same ground had lost 25, 27 and 52 of 120. So batteries and the retelling now cost nothing against that run, but nor is the start quicker.

For the full survey this **suggests** 52 rounds lost of 480, or an open share of 0.89: 26 in the first 105, 6 on calm ground later, 7 on the ridge and 13 in the storm. The last two are from earlier runs.
The target of 0.92 allows 38.

## What is left

The first place still comes in round 17, which is 0.035 of an eight-hour survey's open share. Lists are whole by round 8, and baselines then cross about one hop a round.
By round 16 a stake has spent about 300 bytes on exchanges with stakes that are out of reach, 300 on lists, and 230 on retelling its first readings.
