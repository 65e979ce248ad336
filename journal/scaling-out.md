# Where the cost goes as machines are added

## Problem

The same 20,000 stakes should run on 16 machines or on 1,000, and no machine's traffic or memory may grow with their
number. Two runs were planned to show it: all of `frostmark` on 16 to 50 machines under real faults, and a short one on
1,000. **Neither was made**, because the virtual machines could not be had: requests for 32, 16 and again 16 were all
refused within half an hour. The highest speed-up at each size, and rounds to map on 1,000 machines, are unmeasured.

## Every run

| machines | stakes | what happened | result |
| --- | --- | --- | --- |
| 4 real | 1,600 | power loss, pause, partition; one destroyed for good | no promise broken; recovery unchecked |
| 4 real | 1,600 | the same, with one replaced and all launched late | **honest broke** in 14 rounds: see [pacing](pacing.md) |
| 4 on loopback | 1,600 | one launched late; 70 rounds | no promise broken; recovery unchecked; 170 of 170 acknowledged submits at both ends |
| 2 of 16, 6 of 50 and 32 of 1,000, on loopback | 2,500, 2,400 and 640 | cold start of `frostmark` | costs only, in [the manual](../docs/hosts.md#measured) |
| 16 on loopback | 1,600 | ten real faults in 480 rounds, below | no promise broken; recovery from the storm holds |

The last run, of commit 446b30e, stood in for the first planned one, at a twelfth of its size. It was made once: speed-up
40, a 1,500-byte MTU, `Layout(1600, gps=8, seed=22, storm=400)`, and the storm's silence in rounds 120 to 360. In the cold
start two hosts were launched late. Then, and again in rounds 361 to 395, one was killed, one frozen, one replaced by an
empty one, and two were cut off by routing rules. A kill keeps the page cache, so this tests no power cut.

- Open share was 0.955 and coverage at worst 99.7%; no stake was misleading. The storm's stakes reopened in 1 round.
  The cold start's faults have no 10 rounds before them, so recovery from those is unchecked.
- Of 1,201 submits from 16 clients, 1,006 exited 0. All of these were on both disks and in `acks/`. Of the 195 that timed
  out, 128 were for silenced stakes, 42 for links in a simulated outage, and 25 for hosts that were down, cut off or starting.
- All 7,865 answers to `ask` were rows of the record: 420 of them only in the folders of the replaced hosts' first lives.
- The second judge, `benchmarks.audit`, found nothing broken in the 16 surviving folders. It counted 42 readings that took
  over 30 rounds to be acknowledged, which it does not judge when links have outages; their causes were not traced.
- Given the two first lives' folders as well, `check` found that all five promises hold, but **the second judge broke one
  clause**: 55 stakes are in `faults/` twice. A replacement lists its stakes again, since it must assume that the old folder
  is gone. That stands, and the manual says so.

## Where the bottleneck moves

The measurements are from loopback, which has no delay, loss or clock skew.

- **16 to 50 machines: the stakes' memory, then their CPU.** A stake-round costs 1.3 ms at both sizes, cold start
  included, and the stakes take four fifths of it. At speed-up 20 a host fills 11 GiB for each core that it keeps busy, so
  an ordinary machine runs out of memory first.
- **1,000 machines: the host's fixed costs.** A stake-round costs 3.9 ms, of which 3.0 ms is the engine, against 0.2 to
  0.3 ms with fewer machines. An emulator wakes, syncs its journal and writes to every neighbour eight times a round,
  whether it has 20 stakes or 400. Of a host's 314 MiB, its stakes take under 90. So 20 times the machines cut each one's
  CPU only 6.6 times and its memory 6 times.
- **The network at no size.** Bytes a host fall as machines are added. Packets stay near 30 a second, because a host
  sends to each of its 4 to 7 neighbours at least once a slot.

With 20 stakes a host the CPU would allow a speed-up of several hundred, at which an eighth of a round is some 20 ms.
Disk syncs, network delay and clock agreement should set the limit before that. This is a forecast, not a measurement.

## Choice

Nothing was changed for 1,000 machines: a host there uses 2.5% of a core. Syncing and sending once a round would cut the
fixed cost, but news could then cross only one machine boundary a round, and half the links cross one at that size. See
[staggered wakes](staggered-wakes.md) for what several hops a round are worth.
