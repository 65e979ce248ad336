# What the outside audit found in 0.6.0

[The audit](../../docs/promises.md#the-outside-audit) judges a run with code of its own.


On the release before, 2 of 14 such runs broke `recovery`. These have 400 stakes for 225 rounds, on a busy AMD EPYC virtual machine. A run with clients makes 2,000 to 2,800 calls.
`icestake check` cannot see late acknowledgements or clients' calls.

| run | commit | worst coverage | broken |
| --- | --- | --- | --- |
| `processes --seed 991100`, `hosts --seed 991102`, `sim --seed 991106`, `crowd --seed 991108` | 511bb1e | 99.7% | nothing |
| `replaced --seed 991104` | 511bb1e | 99.7% | **one late acknowledgement**, after 34 connected rounds, in 17 of which one end's restarted host had yet to send |
| `scarce --seed 991110` | 511bb1e | | **crashed** where frames collide; mended in 33a66da |
| `processes --seed 991200`, `hosts --seed 991202`, `replaced --seed 991204`, `sim --seed 991206`, `crowd --seed 991208`, `scarce --seed 991210` | 5223063 | 99.6% | nothing |
| `hosts --seed 991302`, `processes --seed 991300` | d66be08 | 99.0% | nothing |

Runs with real processes depend on the machine's timing, so a seed does not replay one exactly.

On four real machines (at 5223063), 400 stakes went through 11 power cuts of a machine, with all four down at once, 3 pauses, 3 network cuts and a wipe, under 23,730 calls of clients.
`icestake check` and the audit's judge both passed. All 4,905 submissions that exited 0 were at both ends, and no acknowledgement was late. Worst coverage was 97.3%.
In another such run, a part without GPS was only 65% usable 77 rounds after the last fault, though `recovery` held.

Other misses of that release: `honest` broke in 1 run of 56 with six neighbours, 1 strip in 200 and 1 of 48 double wipes in a crowd whose frames collide. `recovery` missed in
about 1 of 5 small storms on fast ice with six or seven GPS stakes, in 3 of 8 crowds after a surge of a metre, and in 22 of 96 wiped crowds whose frames collide (none of 21 without collisions).

## What the audit runs

`benchmarks/audit/` imports nothing from icestake. It lays an uneven survey with overlapping faults and drives the commands.
It judges the record and every client's call with its own code, and exits 0 only if nothing is broken and `icestake check` agrees.
`icestake` must be on the path, and must have run once.

| `python -m benchmarks.audit ... --seed S --out DIR` | runs |
| --- | --- |
| `run sim` | the sim engine, and again with every frame delivered twice |
| `run processes` | real processes, under racing `submit`, `ask` and `readings` clients |
| `run hosts`, `run replaced` | the same on four hosts that are killed, paused, wiped and rolled back; in the second, a record is lost too |
| `scarce` | three scarce radios, and again with other values for overdue readings, which must change no estimate |
| `crowd` | 250 stakes in range of each other, each half of which loses its disks |

`judge RUN...` judges a finished run. Connected rounds are counted only on even seeds, which have no outages. The hosts share one
machine, so the audit neither cuts the network between them nor drops unsynced writes.
