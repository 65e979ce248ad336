# Engines that follow events

## Problem

Every stake was woken in every round, and wrote a row. The sim's engine took 37 µs a stake-round, and all its workers met at their parent eight times a round.
A low gear saves nothing while that stays. [Sleep](sleep-in-the-engines.md) gave the means; this is what the record and the sim needed.

## A row says when the next will come

`next_s` is null for a stake that left its wake to the engine, so the old rule holds for it. After a long sleep it is rounded up to a second, which packs better.
`check` calls a round a gap if a `next_s` in it was missed, even by a second and with a row later in that round.

Three readers had taken a row's age for silence.

| reader | was | is |
| --- | --- | --- |
| `silent`, in `status` and on maps | age over 10 rounds | the same, less the sleep since the row |
| a stake that has stopped | no row for 10 rounds | 10 rounds from its `next_s`. So one that dies in its sleep is missed that much later |
| a stake that its neighbours outlived | their evidence is 8 rounds newer | and the record's longest sleep more. A sleeper beside stakes that stay awake has evidence a whole sleep older than theirs |

A finished run whose stakes all sleep past its end would also have looked cut short.

## The engine's cost

`python -m benchmarks.emulator --stakes 625 --workers 1 --rounds 600 --doze` has stand-ins that wake once in ten rounds. These are µs a stake-round, in single runs on a busy machine.

| | on mains | with `--power --collisions` |
| --- | --- | --- |
| stakes that are not due are not woken | 18.2 | 18.1 |
| and all of the below | 11.3 | 14.3 |

Waking a tenth as many stakes saved little, since a step cost 1.4 ms in calls of NumPy however few woke. The changes were not timed apart; these are their shares of the first row's profile.

- Draws: constants as arrays of no dimensions, which NumPy takes twice as fast as scalars, and a float made from its bits (about 20%).
- An exchange tested its link for outages twice (6%).
- Batteries were summed in every step, where a bound nearly always shows that none is near its end (14%, with power).
- The heap's map was read every eight rounds, and is now read every eight wakes a stake (4%).
- A step with no wake and no word makes no array.

**The floor of 4 is missed.** What is left on mains is still NumPy's cost for each call. A compiled step would remove most of it, but the hosts' emulators would then have to load Numba, at 120 MiB each.
With power, 40% is the windows of each wake, in Python. Either is about a sixth of the 72 µs that a settled stake-round should take.

**As processes** the same steps cost several times as much, since each begins with cold caches. With the first low gear, 300 stakes in rounds 300 to 480 took 680 µs a stake-round themselves, their emulator 164 and the supervisor 20.
No part of the emulator had over a sixth, so I left it.

**The record** then had 0.31 rows a stake-round, at 51 bytes, and 3 bytes of traffic. That is 64 GB for a season without its handheld, against a target of 20.
Sorting each part by stake would save a fifth of the rows' bytes, and was not built. The rest needs fewer wakes.

## Workers

Workers now hand each other their frames through files in memory, and wait only for their neighbours. They meet their parent once a second, for stops and checkpoints.
The parent had added 1.0 ms to each step of 32 workers. **The gain was not measured on that many cores.**
A worker cannot run further ahead than a step, since any frame may rouse one of its stakes.

So balance matters more. A handheld keeps the stakes within about 2.5 km awake, which is a third of `season`. If those cost six times the rest, a step takes this much longer than with a perfect balance (`benchmarks.schedule.idle_factor`, 32 workers):

| the lease reaches | 2 km | 2.5 km | 2.8 km |
| --- | --- | --- | --- |
| one region a worker | 2.61 | 2.31 | 2.16 |
| one within 2.8 km of a handheld, and one beyond | 1.24 | 1.09 | 1.02 |

**The office** was written by each gateway's worker every 30 rounds, a whole day's files at a time, under one lock: 57,600 times in a season. The sim's disks are in memory anyway, so its office is now written with its record.

## The stake's own CPU

`frostmark` at half of 0.8.0's CPU is **out of reach of changes that keep the rows**. In 600 stakes of its proportions, the engine had 7%, no function over 3.5%, and it took over 100 functions to make up half.
That agrees with [two earlier attempts](where-the-cpu-goes.md). Only thinking less often can halve it.
The garbage collector takes 0.2%. Python 3.13.0 had been expected to save 15%, and took 1.04 of 3.11.7's CPU: 300 stakes for 240 rounds, side by side on one core, once.

## A stake's process

**4 MiB under Python 3.11 is missed.** I compared each private page of 40 stakes with their parent's, in round 30.

| KiB | Python 3.11 | 3.13 |
| --- | --- | --- |
| differ only in reference counts | 2,950 | 120 |
| differ in under 12 words | 1,360 | 1,010 |
| much changed, or new | 1,780 | 2,110 |
| page tables | 290 | 280 |
| **all** | **6,380** | **3,520** |

Under 3.11, 1,360 of the changed pages' KiB are code, which the interpreter specialises in place. Just after a stake has given back the first row's pages it still takes 4.4 MiB, so no rate of giving back reaches 4.
Python 3.13 does. The check of capacity had allowed it only 3 MiB, and now asks for 4.
