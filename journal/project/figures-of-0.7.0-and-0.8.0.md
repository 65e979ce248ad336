# The figures of releases 0.7.0 and 0.8.0

## Figures of 0.8.0

Against release 0.7.0, on 3,000 stakes with 12 receivers and `frostmark`'s ice and storm (seed 55010). Each ran three times in the sim, in turn, on an idle 32-core machine, and kept every promise.

| | 0.7.0 | commit `48fccf2` |
| --- | --- | --- |
| open share | 0.945 | 0.927 |
| rounds to map; to reopen | 14; 5 | 17; 6 |
| bytes an hour | 4,059 | 4,303 |
| CPU seconds: median (range) | 997 (992 to 1,069) | 1,309 (1,255 to 1,353) |

These are single runs, and kept every promise. Those in the sim are from commit `85e7417`, and the real processes from `4f5962e`.

| run | seed | open share | rounds to map; to reopen | bytes an hour |
| --- | --- | --- | --- | --- |
| `ridge`, in the sim | 44001 | 0.934 | 15 | 4,461 |
| `clusters`, in the sim | 44002 | 0.940 | 14 | 4,912 |
| `storm`, in the sim | 44003 | 0.901 | 13; 25 | 3,848 |
| 3,000 real processes, with 12 receivers and `frostmark`'s ice and storm, at speed-up 24 | 55011 | 0.920 | 14; 6 | 4,148 |

Of the `campaign`'s seeds 42001 to 42300, at commit `ea262fb`, one broke `honest` and 15 `recovery`. The mean scar was 0.004 m, and the worst 0.20 m.

## Figures of 0.7.0

Its regions were narrower. All are from commit `5384715`, in the sim under Python 3.11, on 8-core machines. The built-in scenarios are
`icestake run NAME --engine sim --seed S`, and the other grounds are `scoreboard NAME --seeds S`, as medians.
Every promise held in every run, unless its row says otherwise.

| ground | seeds | measure | result | target | |
| --- | --- | --- | --- | --- | --- |
| `frostmark` | 5411-5414 | **open share** | 0.963, 0.959, 0.964, 0.965 | 0.965 | met by one |
| | | rounds to map; to reopen | 11; 8 to 15 | 10 | missed |
| | | median error before the storm | 0.49 to 0.57 m | | |
| | | reach over the central bound | 2.04 to 2.09 | 1.7 | missed |
| `storm`, `ridge`, `clusters` | 5415, 5416, 5417 | open share | 0.932, 0.940, 0.954 | | |
| `branching`, 20,000 stakes | 5418 | rounds to map; open share | 14; 0.875 | 20 rounds | met |
| `ice-cap`, 20,000 stakes | 5419 | the same | 12; 0.906 | 25 rounds | met |
| `strip` | 5421-5428 | share that ends usable | 0.988 | 0.95 | met |
| `one-end` | 5421-5428 | open share | 0.473 | 0.80 | missed |
| `six-neighbours` | 5421-5428 | open share | 0.278 | 0.70 | missed |
| `random-receivers` | 5421-5444 | layouts that map in 60 rounds | 12 of 24 | 19 | missed |
| `restart-kept`, `restart-empty` | 5421-5424 | rounds to reopen; the second broke `recovery` on 5423 | 12, 13 | 6 | missed |
| `settled-slow`, `settled-fast` | 5421-5424 | bytes an hour, with the handhelds' map | 2,346, 3,060 | 1,100, 2,000, and 900 for the map | missed |
| `realworld --stakes 600` | 5420 | cases that keep every promise | 11 of the 11 that were run to their end | 14 | |
| `campaign` | 12001-12300 | surveys that break `honest`, `budget`, `durable` or `widening` | 0 | 0 | met |
| | | surveys that break `recovery` | 21 of 300 | | |
| | | scar: mean; worst | 0.013 m; 0.29 m | 0.01; 0.05 | missed |

[An ideal observer](../checking/recovery-floor.md) also breaks `recovery` on some seeds. [The promises](../../docs/promises.md) lists the seeds that are known to break the others,
[running.md](../../docs/running.md) has a process's memory, and [hosts.md](../../docs/hosts.md) the runs on real machines.

**CPU** is 0.84 of release 0.6.0's, where the target is 0.4. That is for 3,000 stakes with 12 receivers and `frostmark`'s ice and storm (seed 5431), alternating three times on an
idle 32-core machine: 824, 744 and 769 s, against 954, 914 and 908. A stake sent 3,944 bytes an hour, against 6,368.
**That run broke `recovery`, which 0.6.0 kept,** and mapped in 14 rounds against 12.
