# Where the time goes with the compiled stake

**Question.** On 32 cores that run nothing else, how long do the main job and `frostmark` take now, where does that time go, and what grows faster than the stakes at 50,000?
The development machine is shared, so the runs take one borrowed machine of that size.

**Answer.** The main job's sim and check take 14 minutes with the first build, and `frostmark` under five. Cores are 93 to 99% busy, so what is left is the stakes' own Python. Nothing grows faster than the stakes.

These are single runs at 042b29b1, on a virtual machine with 32 cores of an AMD EPYC and 62 GB. `benchmarks.time_spent` took the times. A worker is the unit that finishes a phase: there are 128, four to a core.

## The main job

Seed 97622, with empty caches.

| | took | the limit | how that is counted |
| --- | --- | --- | --- |
| compiling the kernels and the stake, once | 115 s | 0 | a second run loads both in 6 s |
| the sim | 661 s, and 20,400 CPU s | 637 s; or about 160 s | its CPU over 32 cores; or the 12% of 0.11.0's CPU that was not the stakes' Python |
| `check` | 71 s | not counted | |
| the benchmark's own measures of the office | 350 s, on one core | | they now run side by side, which was not timed |
| all | 1,202 s, and 32 GB | | |

Times are seconds since the command began. A worker's share of a core is 25%, and it spends the rest waiting for a core or for its neighbours while another worker has that core.

| phase | half had ended | 90% | the last | CPU s | cores busy | of the CPU: sending | saving to disk | waits for disk or orders | the last tenth's CPU over the mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold start, to round 65 | 210 | 210 | 210 | 2,967 | 97% | 1.3% | 0 | 1% | 1.01 |
| calm, to 120 | 285 | 285 | 285 | 2,358 | 98% | 1.4% | 0 | 0 | 1.08 |
| storm, to 360 | 584 | 584 | 584 | 9,237 | 96% | 1.5% | 2.9% | 1% | 1.28 |
| rejoin, to 480 | 770 | 771 | 771 | 5,756 | 97% | 1.3% | 4.0% | 1% | 1.04 |
| writing the disks | 772 | 772 | 776 | 59 | | | all | 18% | 1.63 |

**No phase has a tail of over a second,** but for the disks, whose last workers had the most to write. In the storm, the last were those outside it, with 1.28 times the mean work.

### Against 0.11.0, on that machine

Release 0.11.0 then ran the same scenario, until it was stopped in round 181. That is one pair, and not an alternating benchmark.

| rounds 30 to 180 | 0.11.0 | now |
| --- | --- | --- |
| wall seconds | 489 | 187 |
| CPU seconds | 10,700, by the machine's counters | 5,860, by the workers' |
| cores busy | 69% | 98% |

**The rows are the same at full size.** Up to round 170, all 5,125,603 estimates, 273,690 acknowledgements, 15,716 alarms and 104 handhelds' rows are equal in every column.

### What the run showed

Its figures are therefore those of 0.11.0's design. `honest`, `budget`, `durable` and `widening` held, no stake misled, and all ten handhelds were safe.
**`recovery` broke,** with a median error of 1.025 m against a limit of 1.009, which makes five whole runs in a row. The open share was 0.829, and 14,771 stakes ended with `spares`.
Teams saw only 0.20 of the clear way ahead, where three earlier seeds gave about 0.5. The first team's rows are the same on 0.11.0, so that is this survey's. It has not been traced.

## `frostmark`

Seed 227935, with warm caches. The whole command took **291 s and 7,590 CPU s**, of which the sim had 256 s and 7,390. Its limit is 231 s, and the machine used 19 GB.
The benchmark's measures of the main job held one core meanwhile. All five promises held, at an open share of 0.963.

| phase | half had ended | 90% | the last | CPU s | cores busy | of the CPU: sending | the last tenth's CPU over the mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold start, to round 10 | 39 | 39 | 39 | 990 | 92% | 0.6% | 0.98 |
| calm, to 120 | 109 | 109 | 109 | 2,107 | 94% | 2.3% | 1.01 |
| storm, to 360 | 200 | 200 | 200 | 2,666 | 92% | 3.5% | 1.19 |
| rejoin, to 480 | 253 | 254 | 254 | 1,543 | 91% | 3.1% | 0.97 |

## An hour of 50,000 stakes

`frostmark`'s layout with its receivers and clusters in proportion, no storm, and seed 4471. Every promise held in both.

| | 20,000 | 50,000 | ratio, where the stakes' is 2.5 |
| --- | --- | --- | --- |
| the sim's wall seconds | 62 | 146 | 2.35 |
| its CPU seconds | 1,906 | 4,581 | 2.40 |
| of those, the first ten rounds | 810 | 2,128 | 2.63 |
| `check`, in wall seconds | 18 | 44 | 2.44 |
| GB of memory in use | 12 | 26 | 2.18 |
| MB of record | 139 | 352 | 2.53 |
| bytes for a stake and hour | 8,696 | 8,745 | |
| rounds to map; open share | 5; 0.930 | 4; 0.942 | |

Only the first ten rounds cost more for each stake, by 5%, which one pair cannot tell from noise.

## What stands in the way

The sim is within 4% of the limit that its CPU sets, and four times the limit of a stake whose Python were free. Stakes take 77% of the CPU.
[Their compiled profile is flat again](a-compiled-twin-of-the-stake.md): the largest function has 3%, and 56% is the runtime's dicts, tuples and allocation.
A stake-round of the main job costs 2.2 ms, and of `frostmark` 0.8 ms. So the next gain is fewer wakes and fewer floods, which change what a stake does.
