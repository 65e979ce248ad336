# What the first fixes since 0.9.0 cost in CPU

`icestake run demo --engine sim --workers 1 --seed 95001`, alternately, on an idle AMD EPYC.

| | `cpu_s` in `usage.json` | open share | clear share |
| --- | --- | --- | --- |
| 94207a3 | 52.6, 59.3, 49.5 | 0.9128 | 0.958 |
| 0e1297e | 66.3, 57.9, 53.2 | 0.9128 | 0.958 |

The median is 1.10 times 0.9.0's, and within its range. `frostmark` was not measured.
