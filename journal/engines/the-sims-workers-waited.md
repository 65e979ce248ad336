# The sim's workers waited

## Problem

In a whole main job on release 0.11.0, 14 workers computed for 69% of the time, and for 44% to 86% each in the storm. A worker cannot begin a step until its
neighbours have ended the last, so each step takes as long as the busiest worker nearby. Which one that is changes with storms, teams and young ground.

`benchmarks/time_spent.py` now shows this for any run. The trials below are the first 12 rounds of 20,000 stakes with collisions, batteries, ten gateways and deaths, with the storm from round 7.
They ran alternately on an idle machine of 32 cores, three times each, with the plain stake. Time that a virtual core lost to its host counts as idle, and there was much of that in the first trial.

| trial | workers | the sim, s | all ready at, s | cores busy: rounds 3 to 7; the storm | CPU s |
|---|---|---|---|---|---|
| first | 32, as in 0.11.0 | 82.8, 82.8, 82.9 | 25 to 29 | 64% to 67%; 60% to 63% | 1,167 to 1,246 |
| first | 96, with orders ahead | 118, 121, and over 130 | 71 to 74 | 75% to 90%; 81% | 1,330 to 1,389 |
| second | 32, as in 0.11.0 | 66, 68, 73 | 20 to 21 | 72% to 73%; 63% to 66% | 1,083 to 1,214 |
| second | **128, with one region each, and the office opened once** | **37, 40, 41** | 4 | **95% to 98%; 99%** | 1,106 to 1,242 |

Of the 28 s that were saved, the start gave 16 and the rounds 12. The machine's memory in use rose from 8 to 11 GB. The last row also has [the stake's own savings](work-that-a-wake-has-no-use-for.md),
and its CPU is the same, so the smaller shares may cost about as much as those gain. In each of its phases, the last worker ended within about a second of the median one.

**What stands in the way** is now the CPU itself. The serial start is 4 s, and the disks take 1 s. Rounds of a settled or compiled survey are shorter, so each step's fixed cost weighs more there; these trials do not show that.

## What the first trial showed

I expected three workers a core to save a quarter. **The run took 44% longer,** and one of three passed its time limit. The rounds were faster, but the start had trebled.
My first guess was a slow `fork`, which takes 5 ms. The cause was the office: each worker opened it, and that reads the whole scenario twice under the office's lock. So workers
started one by one, 0.75 s apart, as they had in every run with gateways. The parent now opens it once.

The table also showed workers idle for 7% to 10% of the time for want of orders. Each leg of about a round ended with all of them reporting to the parent. A worker now has its next
order before it ends a leg. That needed two repairs. A waiting order used to look like the parent's death, and a worker whose parent has died must still run the leg that its neighbours may have begun.
A stop now waits for two legs.

## How to deal the stakes

Each worker used to get an equal part of each slot's stakes, and of the stakes near each team. That evens out a step, but it strews a worker over the glacier. And a stake on a battery does not wake in its slot.
I modelled the choices on the main job's ground: costs that vary by wake and by district, ten teams, and 32 cores shared fairly among the workers that can run. The costs are guessed, and are more uneven than the real ones.

| workers | dealt by | a worker's neighbours | foreign stakes known, per own stake | busy, with slots: calm; storm | with half of all wakes in one step |
|---|---|---|---|---|---|
| 32 | slot and team | 14 | 1.5 | 0.54; 0.49 | 0.54; 0.50 |
| 32 | region | 4.5 | 0.4 | 0.44; 0.39 | 0.52; 0.48 |
| 64 | slot and team | 20 | 2.4 | 0.77; 0.71 | 0.70; 0.67 |
| 64 | region | 4.9 | 0.6 | 0.71; 0.62 | 0.73; 0.72 |
| 96 | slot and team | 25 | 3.2 | 0.87; 0.82 | 0.79; 0.76 |
| 96 | region | 5.3 | 0.8 | 0.86; 0.78 | 0.86; 0.85 |
| 128 | slot and team | 29 | 3.8 | 0.91; 0.87 | 0.83; 0.80 |
| 128 | slot | 9.3 | 2.2 | 0.92; 0.87 | 0.90; 0.90 |
| **128** | **region** | 5.6 | 0.9 | 0.91; 0.84 | 0.92; 0.91 |

With a core each, the old way is better, and stays. With several workers a core, one region each is as good or better, and the emulator follows a quarter as many foreign stakes.
So a survey gets up to four workers a core, of at least 150 stakes each. A checkpoint notes the cores that the run began with, so that it is dealt alike on another machine.

**Not built:** moving stakes between workers as the load moves. An emulator holds the frames in flight to its stakes, and the kernel already balances whole workers for nothing.

## Checkpoints

They took 4% to 10% of that main job's CPU. One costs 3 to 8 ms a stake, which is about one round, and comes every five minutes of wall time. So its share falls as rounds get faster:
that job ran some 30 rounds between two, on 14 busy cores, and 32 cores run about three times as many.

A profile blamed cloudpickle's chain of tables and the path of named tuples for a third. Flattening the one and shortening the other gained **4%** (3.36 against 3.24 ms), so neither was kept.
A longer interval would make a kill cost more, for a gain of a point or two.
