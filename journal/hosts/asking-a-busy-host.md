# Answering `ask` on a busy host

## Problem

In the cold start on two-core machines, `ask` took 197 ms at the 99th percentile, against a target of 50. One host with 833 stakes on
two cores, at speed-up 24, gave the same: 191 ms. A request waited three times. Its stake queued for the CPU with the hundred others of
a slot. A stake that had asked for ranges put the request off until the whole slot had. And the emulator held every answer until
the slot's estimates were synced.

The last two needed only to stop: a ranging stake answers with its last estimate, and an estimate that is not yet synced is synced
at once. The first is a trade.

## Options

`python -m benchmarks.clients` with a median gap of 40 to 100 ms, over the first 16 to 30 rounds. One run each, of 480 to 960 requests,
most of them four at a time on an eight-core virtual machine; so a 99th percentile is rough.

| stakes at work for each emulator | their scheduling | 90% and 99%, ms | worst lag, s |
| --- | --- | --- | --- |
| all, with the three waits | normal | 115, 206 | 0.9 |
| 6 | normal | 35, 72 | 2.3 |
| 6 | batch | 32, 71 | 0.8 |
| 3 | batch | 17, 53 | 4.1 |
| 4 | nice 5 | 13, 79 | 5.5 |
| 6 | batch, nice 5 | 19, 37 | 0.6 |
| 6, and more while a core is idle; alone on the machine (kept) | batch, nice 5 | 14, 26 | 0 |

The narrow windows fell behind, probably because their stakes were all waiting for the disk. Hence the look at how many processes
can run.

Taking turns costs CPU, since the emulator wakes for each reply and interrupts a stake. `python benchmarks/processes.py 400 100` on two
cores, without clients; means of two runs, side by side:

| ms a stake-round | all | the engine |
| --- | --- | --- |
| 0.6.0, with its smaller stake | 1.28 | 0.18 |
| always in turns | 1.64 | 0.27 |
| all at once | 1.48 | 0.20 |
| and replies left to pile up for 2 ms (kept) | 1.44 | 0.19 |

## Choice

Stakes take turns only for 30 s after a request, and not on a host that is over a round late: a skipped round costs more than a slow
answer. So the first request after a quiet time may still wait for a slot.

## Against 0.6.0

The same host, alone on the machine, one run each. Without neighbours it sends no packets and mirrors nothing.

| speed-up, rounds | | `ask` at 99%, ms | worst lag, s | rounds skipped | CPU, s |
| --- | --- | --- | --- | --- | --- |
| 24, 20 | 0.6.0 | 96 | 2.4 | 0 | 43 |
| | now | 26 | 0 | 0 | 54 |
| 60, 40 | 0.6.0 | 136 | 2.1 | 1 | 70 |
| | now | 122 | 2.1 | 2 | 83 |

## What is missed

Real processes were to cost 0.4 of 0.6.0's CPU, and cost 1.1, or 1.2 to 1.3 in a cold start with clients. By `perf`, the stakes' own processes are 79% of a run, mostly in the
interpreter, and the emulator 11%, so the engine alone cannot close that gap. Page faults are 12% of the first rounds; taking them at
boot would move that out of the peak, and is untried.

## A second look: the engine's own chores

On 24 machines `ask` still took 174 ms. Two linked hosts of 833 stakes, on two cores each at speed-up 24, showed part of it: 50 to 86 ms. I logged every call
in the supervisor and the emulators that took over 8 ms. Stakes answered within 46 ms. The long waits were the engine's: measuring memory for the health report (up to 186 ms,
and 48 in an emulator), and writing a Parquet part (116 and 83). A request for another host's stake meets two supervisors, twice each.

Both now run on a thread. A part's rows are synced in its journal first, so a kill meanwhile loses none. One run each, of about 650 requests a host:

| `ask` at 99%, ms | the two hosts |
| --- | --- |
| before | 86, 62 |
| stakes [practise before the start](../engines/where-the-cpu-goes.md#the-peak) | 56, 50 |
| and chores in the background (kept) | 30, 30 |
| and stakes at nice 12, not 5 | 31, 28 |
| the second and third rows while a compile took all eight cores | 127, 126 and 79, 79 |

With [logs that do not grow](../engines/where-the-cpu-goes.md#the-peak), four such hosts on one disk gave 31 to 40 ms, and none lagged by over 0.4 s. That is on one machine's
loopback addresses, so the 24 machines have yet to confirm it.

At speed-up 60 those four skipped 11 to 14 of 40 rounds, against 23 to 25 before these changes, and `ask` took 1.2 s. Their cores were then nine tenths busy. A young stake's round
costs more than the 2.4 ms that two cores have for it, so no scheduling can hold that pace.
