# SQLite, not locked, rather than a plain log

## Problem

Each of 20,000 stakes syncs its readings to its own file. It must find a reading by link and time or by key without
keeping its history in memory, and other programs must read the file while the stake runs, is paused, or has been killed.

## A log

`python -m benchmarks.readings commits`: one process, one reading a commit, on a busy virtual machine.

| store | wall time a commit | CPU | size after 2,000 readings |
| --- | --- | --- | --- |
| SQLite | 395 µs | 196 µs | 187 KiB |
| checksummed log with `fdatasync` | 358 µs | 124 µs | 70 KiB |

The sync dominates both. A prototype figure, with 2,000 processes committing at once, favoured the log more: 23,000 to
34,000 commits a second against 9,900. But the log measured here has no index, no torn-tail recovery and no way to mark
or replace a row. Its index would live in memory and grow all season. At 0.3 commits a stake-round, SQLite's extra CPU
is about 20 µs a stake-round.

## Settings

Medians of five runs of 1,000 commits, by CPU:

| settings | CPU a commit | files |
| --- | --- | --- |
| shared locking, 1 KiB pages, checkpoint at 64 | 110 µs | 135 KiB |
| exclusive locking | 104 µs | 103 KiB |
| shared locking, 4 KiB pages, checkpoint at 32 | 117 µs | 220 KiB |

Exclusive locking saves 5% and one file, but nothing else could open a running stake's disk: no `readings` or `check` on
a run in progress, and no snapshot for an `old` disk without stopping the stake.

## Choice

SQLite with shared locking and small pages. SQLite verifies the structure of its pages but not the values in them, so
each row also has a CRC; without it a flipped bit in a range would be sent to a neighbour as acknowledged.
