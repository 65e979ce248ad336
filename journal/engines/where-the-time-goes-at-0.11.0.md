# Where the time goes at 0.11.0

This is the table that came before the work on speed. Independent testers (models) made both full-size runs, at 4bf9ff26. Each is a single run on a loaded machine.

## The main job in the sim

`benchmarks.main_job`, seed 270110: 20,000 stakes, on 14 workers of an AMD EPYC.

| | took | the limit | how that is counted |
| --- | --- | --- | --- |
| the sim | 4,510 s, and 43,500 CPU s | 3,110 s; or 370 s | its CPU over 14 workers; or the 12% of that which is kernels, NumPy and the engine, if the stakes' Python were free |
| the same on 32 cores, with `check` | about 42 minutes | 23 minutes; or 3 | likewise |

Workers exchange frames every round, so all finish a phase together, and the tail shows as waiting. That run did not time each worker's finish.

| phase | µs a stake-round | workers computing: mean; least and most | checkpoints, of the CPU | post and record, of the CPU |
| --- | --- | --- | --- | --- |
| cold start, to round 65 | 4,900 | 73%; 63 to 79 | 7% | 1% |
| calm, to round 120 | 5,300 | 78%; 64 to 86 | 4% | 1% |
| storm | 4,000 | 68%; 44 to 86 | 8% | 1% |
| rejoin | 5,000 | 67%; 50 to 83 | 10% | 1% |

Nearly all the rest is waiting for other workers' frames. **The last ones were last because they had more work:** each worker has one district, and the storm silences some districts and not others.
Stakes take 87% of the CPU, in 3,460 Python calls a stake-round of about 1.4 µs each, and no function has over 3%. `check` of the first 162 rounds took 365 s on one core, 81% of it for the central map.

## `frostmark` on 1,000 hosts

20,000 processes on 63 four-core virtual machines, at 15 times real time, under 1,000 `ask` a second and four faults. It took 1,609 s, of which the clock fixes 1,480.
The limit is 178 s, which is the stakes' 44,970 core-seconds over 252 cores. The hosts' own 138,192 raise that to 727 s.

Times are seconds until so many hosts had finished. Shares are percentages of all cores' time up to the 90% mark, sampled each second.

| phase | half | 90% | last | stakes | hosts | sending | disk | clients and kernel | stolen | idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| launch | 43 | 58 | 84 | 22 | 58 | 2 | 0 | 5 | 5 | 9 |
| cold start, to 90% usable | 32 | 84 | 324 | 31 | 29 | 2 | 1 | 12 | 7 | 19 |
| calm: the lag at its end | 0.2 | 0.3 | 2.5 | 10 | 30 | 2 | 1 | 10 | 11 | 37 |
| storm: likewise | 0.2 | 0.5 | 122 | 9 | 38 | 3 | 1 | 11 | 12 | 28 |
| power cut, until stakes run | 59 | 80 | 345 | 16 | 64 | 4 | 0 | 9 | 6 | 2 |
| power cut, until it votes | 226 | 307 | 309 | 14 | 49 | 4 | 0 | 11 | 9 | 14 |
| rejoin of the storm's hosts | 100 | 144 | 220 | 13 | 37 | 3 | 1 | 11 | 10 | 26 |

A typical `ask` took 15 ms in calm, and the slowest 1% took 391 ms. The last to launch were on six slower machines. Later, the last were hosts that `status` or `Recall` had drowned,
and 29 living ones were ousted. `check` took 836 s on eight cores, where its CPU would allow 277 s.

## What was chosen

| finding | so |
| --- | --- |
| The sim's workers are busy, in cold Python with a flat profile. Tuning six functions gained 1%, and a profile-guided interpreter 1%. | Give each less to do: lockstep, a compiled build, and not entering idle parts. |
| They wait for 31% of the time. | Spread the districts' work. |
| Hosts cost 3.1 times their stakes. | Run chores only when they are due. |
| `check` is mostly one process, and the field tools redo old days. | Use all cores, and keep what was drawn. |
