# Readings that pile up

## Problem

A link was read every few hours for as long as the survey lasted, and a stake must be able to give all of that back in 50 rounds. The docs had put the limit at 13 days by
arithmetic. `python -m benchmarks.piles` runs it: one stake among 12 neighbours, which all lose their disks 52 rounds before it does. The refill took 35 rounds after 8 days and 47
after 12. After 16 days, 224 acknowledged readings were lost.

## No protocol keeps an endless pile

The promise `durable` lets every stake but one lose its disk at once, and that one 50 rounds later. Whatever survives must leave its radio in between: 7,000 bytes on the default radio, of which
4,340 are histories that arrive on the worst link. A range with 0.2 m of noise, kept to the centimetre, holds 6.4 bits that no coding removes. So 5,400 readings a stake is the ceiling, even
with their times free. At 60 a day that is 90 days, and on fast ice 11. The only lasting cure is to acknowledge fewer.

| option | why not, or what it gave |
| --- | --- |
| Denser histories | By arithmetic, about 7 bits for the range and 7 for the time, against 26 now. That makes 13 days 24, for a new wire format. Not tried. |
| A copy on a third stake, or help from bystanders | The third stake can be among those wiped. It would help against likelier losses, but not keep the promise. Not tried. |
| Read a link less and less often | A crevasse could open unseen for as long as the gap. Not tried. |
| Carry a link's range forward at its own rate | It would serve steady shear with few readings and no lag, but both ends must change one range in step, in every round. Not tried. |
| **Range as often as needed, and keep a result only if the link has changed** | Built (commit 764d5dc), and [taken out again](#taken-out-again). |

`durable` asks for an acknowledgement of each reading that an estimate uses. A result that is thrown away never reaches the estimator, whose ranges come from acknowledged readings
alone. It does decide when the next reading is kept, so it is not without effect; a result that is not plausible already had that much.

## Which results to keep

Keeping each result that is far from the range would keep just the noisiest, and each would make the next look far. So a running mean of the earlier results decides, and the one that is kept
is a fair draw. Only a large jump is kept for its own sake.

These runs have 400 stakes for 1,400 rounds with a bound of 25 m a day, so the fastest ice moves as far in a day as it can in eight by default. Links were watched from their sixth reading.
Figures are for the second half, on seeds 1 and 2:

| ice, m a day | drift that counts | readings a stake and day | median error, m | worst coverage |
| --- | --- | --- | --- | --- |
| 2 | all kept | 432, 437 | 0.50, 0.59 | 0.995, 0.988 |
| 2 | 0.2 m | 29, 29 | 0.49, 0.61 | 0.998, 0.988 |
| 2 | **0.3 m** | 7, 7 | 0.51, 0.56 | 0.995, 0.995 |
| 8 | all kept | 429, 433 | 0.50, 0.65 | 0.995, 0.990 |
| 8 | 0.2 m | 35, 35 | 0.52, 0.61 | 0.995, 0.988 |
| 8 | **0.3 m** | 10, 12 | 0.54, 0.58 | 0.993, 0.990 |

What I had wrong on the way:

- **When to begin.** I first watched all the links of a stake that was half full. Neighbours with fewer links were not half full, and went on filling it. The rule is now the link's own length, which both ends know.
- **A stake that moves** changes some of its links too little to notice, and a test of the crowd's ration caught that. One large jump now brings a reading on all of them.

Fresh seeds, with the rule as it stands; all kept, then watched:

| case | median error, m | median reach, m | worst coverage | missed `recovery` | readings |
| --- | --- | --- | --- | --- | --- |
| 600 stakes at 24 m a day, watched from the sixth reading, seed 11 | 0.74, 0.81 | 2.72, 3.08 | 0.997, 1.000 | | 90,400; 21,900 |
| the same, seed 12 | 0.72, 0.88 | 2.89, 2.90 | 1.000, 0.987 | | 92,000; 21,800 |
| 80 of 300 such stakes surge 1.4 m, seeds 11 to 14 | 0.62, 0.59 | 2.48, 2.47 | 0.990, 0.990 | 2, 2 | 22,700; 9,700 |
| 50 of a crowd of 250 surge 1 m, seeds 31 to 34 | 0.41, 0.41 | 1.85, 1.89 | 1.000, 1.000 | 2, 2 | 11,900; 7,700 |

The price shows on ice that shears fast, where the links all lag the same way: a tenth to a fifth more error. A crowd sends 6% more bytes, since its listeners now check every link, and the surging
sheet 3% fewer. On 19 shorter surveys (12 of the campaign, four with scarce or colliding radios, three fast crowds) the open share stayed at 0.931, and bytes a round went from 96.1 to 96.2.

## Result

| `benchmarks.piles` | readings | slowest refill, rounds | lost |
| --- | --- | --- | --- |
| 16 days, as it was | 6,732 | over 51 | 224 |
| 16 days, seeds 1 and 2 | 1,321 and 1,435 | 16 and 15 | 0 |
| 120 days | 2,797 | 28 | 0 |
| bound 25, shear 0.025 a day, 10 days, seed 3 | 3,116 | 29 | 0 |
| bound 25, shear 0.083 a day, 5 days, seed 3 | 3,426 | 29 | 0 |

After 10 days of the last shear nothing was lost either, but by then the ice had carried some neighbours out of range.

The backbone of 250 stakes on fast ice had lost readings to a wipe at 13 hours. At 24 hours it now refills them all in 31 rounds.

## What the long runs showed besides

The run of 120 days kept its readings, but broke `honest` (two of its 13 stakes at worst) and had an open share of 0.67. I suspected the watch. With rounds of 20 minutes, and so the same ice and checks in
a twentieth of the rounds, both rules kept every stake covered, with the same errors. With rounds of a minute and every result kept, all 13 stakes fell back to the survey's circle between days 16 and 18, and were still there on day 22.
Just before, their mesh lay turned by about 120 degrees against the world: nothing holds its heading. The watched run lost all its places between days 80 and 82, probably in the same way; it was not traced. [The heading is now held](../engines/long-runs.md#4-nothing-turned-the-mesh-back).

## Long rounds

A stake sent eight messages a wake at most, but its capacity counted all the bytes of a round: 30 frames, when rounds last six hours. A test with such a radio and 3,000 readings a link was not refilled in 50 rounds.
A ledger in a hurry may now use all that its round pays for.

## Taken out again

Every figure above is about positions and refills. An independent check asked what the rule does to `icestake crevasses`, which fits rates to the acknowledged readings. The season's benchmark
could not show it, since six-hour rounds pay for so many bytes that no link was ever watched.

| 300 stakes, 15 days, a crevasse of 2 cm a day, about the default's bytes in a round | every result kept | watched |
| --- | --- | --- |
| found | on days 7, 9, 10 and 15 | never |
| a link's rate, half-width (cm a day) | 0.9 | 6.3 |
| the median link's readings, and the age of its newest | 110; 0.1 days | 22; 8.8 days |

A week of field readings from a file also shrank from 2,408 rows to 874. The rule guarded against all of a stake's neighbours losing their disks at once, and the stake its own an hour later. It cost
the survey's purpose in every long run. I took it out.

Readings at growing gaps would lie between the two. By arithmetic, a gap of 8% of the link's age leaves 45 readings at 15 days and 71 at 120, with rates about 1.6 times as loose at 15 days. I did not build it:
it too weakens a feature that people use, and which of the two matters more is for those who run the survey to say.

The limit on submissions stays. It had counted the whole debt, which would have refused every submission from about the ninth day. Measured readings now count for 12 rounds at most.

[Normal points](normal-points.md) have since kept both.

## The limit as built

A stake's *debt* is the bytes of its uncollected readings on air. A daily normal point takes about 2, and a link's
first reading 11. Its *limit* is what 30 rounds deliver on the data sheet's worst link, or 24 in the survey's first hour.
The other rounds are for hearing of a loss and for the last repeats. `icestake status` shows the share that is used.

| radio | limit, bytes |
| --- | --- |
| default | 2,580 |
| 64-byte frames | 1,520 |
| collisions | 810, or a share of that for most stakes of a crowd |
| 2,000 bytes an hour | 500 |

| share used at either end of a link | what happens |
| --- | --- |
| when daily readings would use up the rest in 25 days | days are left out, and a link may stray up to 0.4 m from its trend |
| 75% | the stake tells its neighbours, and its log asks for a collection |
| 85% | submissions are refused |
| 100% | no readings are taken, and regions widen |

In a crowd the 16 stakes of lowest address, the *backbone*, are the peers of all the others. So each of those
*listeners* reads only as many links as leave the backbone 65% full, and up to six while it has room.

Collected readings stay on the disks. They count against no limit, and go back to a wiped disk at leisure.
