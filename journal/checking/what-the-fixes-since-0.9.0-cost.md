# What the fixes since 0.9.0 cost

`python -m benchmarks.scoreboard quick --seeds 71-72 --against 94207a3`, at 8c8da335, on a busy machine. Each cell gives 0.9.0 and then this tree.

| survey | open share | bytes an hour | CPU, in µs a stake and round |
| --- | --- | --- | --- |
| demo | 0.900, 0.898 | 7,748, 8,185 | 1,926, 2,213 |
| three-receivers | 0.021, 0.021 | 7,043, 7,042 | 1,507, 1,611 |
| four-corners | 0.496, 0.496 | 7,838, 7,850 | 2,568, 2,777 |
| cliff | 0.594, 0.594 | 7,439, 7,474 | 2,217, 2,440 |
| kinked-strip | 0.161, 0.161 | 8,549, 8,549 | 2,042, 2,235 |
| weak-joint | 0.270, 0.270 | 11,079, 11,079 | 2,794, 2,887 |
| strong-surge | 0.613, 0.613 | 1,108, 1,108 | 6,219, 6,669 |

The central map's clear share is the same to 0.002. The demo's handheld fell from 0.313 to 0.234, which I have not traced.
These runs are too short to show what [closing on growth](../crevasses/no-gap-of-a-metre-is-clear.md) costs in a season.
