# Where the cost goes as machines are added

## Problem

The same 20,000 stakes should run on tens of machines or on 1,000, keep the promises while machines fail, and map as fast
as on one. No machine's traffic or memory may grow with their number. These runs used the stakes of earlier releases.

## Every run

The machines were virtual. An empty replacement was a spare machine that was given the lost one's name, except on the 4.

| machines | stakes | commit | what happened | result |
| --- | --- | --- | --- | --- |
| 4 | 1,600 | | power loss, pause, partition; one destroyed for good | nothing broken; recovery unchecked |
| 4 | 1,600 | | the same, with one replaced and all launched late | **honest broke** in 14 rounds: see [pacing](../engines/pacing.md) |
| 16 on loopback | 1,600 | 446b30e | ten faults, with kills for power cuts | `check` held; the audit found stakes twice in `faults/` |
| 4 | 1,600 | 8dcd924 | all launched 25 rounds late | nothing broken; recovery unchecked |
| 27 | 20,000 | d586ef8 | `frostmark` at speed-up 20 with ten faults; one machine never came back | **`check` said durable broke**, wrongly: below |
| 48 | 20,000 | a06f5c9 | `frostmark` at 30 with ten faults | all hold, by `check` and by the audit |
| 49 | 20,000 | 5f9a8b0 | 130 rounds at 30; 12 machines cut off for 25 | all hold; 11 rounds to map, as on one machine |
| 1,000 | 20,000 | 4e75aae | 200 rounds at 60; 250 machines cut off | all hold; 12 rounds to map, as on one machine |
| 48 with two cores | 20,000 | 61cc2b2 | `frostmark` at 60 with the ten faults, after the stake's inference had changed | all hold; one replacement took 14 rounds to load, and skipped them |
| 24 with two cores | 20,000 | 414a5c2 | [a branching glacier](#a-branching-glacier-on-24-machines) at 24 with five faults, and at 60 with none | all hold; the targets for lag and `ask` were missed |

There were also cold starts without faults, to find the speed-up: at 20, 30, 45 and 60 on 27 machines, at 45 and 60 on 48,
and of 960 stakes at 120, 240 and 480 on 48.

## Costs and results in full

All 20,000 stakes of `frostmark`, under Python 3.13 with a 1,500-byte MTU. The machines were AMD EPYC virtual machines
with 4 GiB a core. Their traffic went through tunnels that use their cores, and their processors can differ twofold in
speed. A few in the 27 and 49 had two cores. Figures are from the hosts' own reports: the median machine, then the highest.

| machines | 1, with 32 shared cores | 27 | 49 | 1,000 |
| --- | --- | --- | --- | --- |
| stakes a machine | 20,000 | 741 | 408 | 20 |
| rounds | 200 | 30 | 130 | 200 |
| highest speed-up held, with no round skipped | 40, as a mean | 20 | 30 | 60 |
| next one tried | | 30: 2 hosts skipped | 45: 8 of 48 skipped | none |
| cores busy with icestake | 12 | 0.37, 0.49 | 0.28, 0.45 | 0.09, 0.19 |
| the emulators' and supervisor's part of that | 18% | 17% | 24% | 72% |
| whole machine busy, tunnels included | | 50%, 80% | 50%, 77% | 15%, 99% (with the clients) |
| memory, GiB | 44 | 1.9, 2.0 | 1.2, 1.3 | 0.43, 0.44 |
| kB sent a second, with IP headers | | 16, 26 | 15, 26 | 10, 30 |
| packets sent a second | | 35, 52 | 39, 58 | 80, 175 |

The cold start sets the limit: it costs several times the CPU of a settled round, and the slowest machine skips first.
Allow about 12,000 for stakes × speed-up on each core. 1,000 machines were run once, so their limit is not known. With the
same 20 stakes each, 48 machines held speed-up 240, and at 480 dropped frames as late.

Runs under real faults, judged by `icestake check --faults`:

| machines | speed-up | faults | open share | rounds to map | promises |
| --- | --- | --- | --- | --- | --- |
| 1 | | none; 200 rounds, no storm | 0.942 | 12 | all hold |
| 1,000 | 60 | the same, with 250 machines cut off: wholly for 21 rounds, and in part before and after | 0.942 | 12 | all hold |
| 48 | 30 | all 480 rounds; ten faults | 0.950 | | all hold |
| 48, with two cores | 60 | the same | 0.949 | | all hold |

The ten faults are two power cuts, a pause, a partition and a replacement by an empty machine, in the cold start and again
as the storm ends. Recovery from the first five is unchecked, since no 10 rounds precede them. In the runs on 48 and 1,000,
clients ran `submit` and `ask` throughout; `python -m benchmarks.audit judge` found every success in the record and on the
disks.

## A branching glacier on 24 machines

The targets were no host over 2 rounds behind and `ask` within 50 ms at the 99th percentile, at speed-up 24, and the promises
kept at 60. **The first two were missed.** The third was met, but in a run without faults, and the machines did not hold that pace.

Both runs are of 414a5c2, made once: `benchmarks.grounds.branching` with 20,000 stakes, as processes on 24 two-core AMD EPYC
virtual machines under Python 3.11, warmed up and launched over a minute ahead. Their traffic went through tunnels that use
their cores, with an MTU that was not held to 1,500 bytes, and their processors can differ twofold. Every machine also ran
`benchmarks.clients`, with each call logged. Its six threads share one interpreter and the host's cores, and that wait is in the times.

The faults fell in rounds 38 to 61, and overlapped. Three machines lost power, for 6, 8 and 14 rounds; the last came back with
its disks and record taken away. One was paused for 8 rounds, and four were cut off from the rest for 13. The starts of the power
cuts and the pause were read from a 20 ms heartbeat on each machine.

| | speed-up 24, with faults | speed-up 60, without |
| --- | --- | --- |
| seed; rounds | 52101; 135 | 52102; 60 |
| promises, by `icestake check` | all hold | all hold; no episode to recover from |
| open share | 0.893 | 0.700 |
| rounds to map; to reopen | 16; 17 | 29 |
| worst coverage; misleading stakes | 99.9%; none | 99.9%; none |
| worst lag in rounds of hosts never stopped: median, highest | 1.0, **2.2**; two of 20 over 2 | 2.2, 2.7; all over 2 |
| worst lag of the three restarted hosts, which load first | **5.5 to 7.1**; none skipped a round | |
| rounds skipped, of all hosts' | 9 and 1 on those two hosts, and 10 on the paused one | 503 of 1,440; 2 to 45 a host |
| frames too late | 18,978 | 276,264 |
| cores busy, of 2; memory | 0.55 to 1.15; 3.5 to 3.9 GiB | 1.4 to 1.6; 3.6 to 3.9 GiB |
| `ask` answered; failed, with 2 s allowed | 58,075; 950, of which 899 in rounds 38 to 69 | 4,519; 107 |
| answered `ask`: median, 99th percentile | 9 ms, **174 ms** | 93 ms, 1,807 ms |
| `submit` acknowledged; failed, with 30 s allowed | 3,374; 118 | 608; 32 |
| acknowledged ones in `icestake readings` once at each end, with their value | all | all |

- **Lag hides overload.** A host that is 2 rounds late skips to the present, so its lag stays near 2 however slow it is. Read
  the skipped rounds with it. At 60, or 25,000 for stakes × speed-up on a core, the hosts skipped a third of their rounds. That
  cost time and no promise.
- **`ask` misses its target in calm too.** Its 99th percentile at 24 was 593 ms in rounds 0 to 14, 153 ms in 15 to 37, 198 ms in
  38 to 69, and 84 ms afterwards. Counting failures, it is the 2 s limit. The cause was not traced.
- **Release 0.6.0** had a median lag of 8 rounds and 197 ms on such machines, but was launched two rounds late, so the lags do
  not compare.
- **Most failed submissions** (79 of 118) had no word from the peer. The client picks a peer by distance, whether or not the two
  have a link, so some of these may be its own doing.
- **The lost record changes the measures.** The table includes the emptied machine's old folder. Without it `check` finds nothing
  broken either, but gives 0.895 and 11 rounds to reopen.
- **Unchecked:** readings delivered twice, and `widening` in the last 121 simulated seconds of one fault, since a machine ran that late.

## What went wrong

- **A machine that stayed down looked like lost readings.** On the 27, a power cut left one machine's disk unreadable until
  after the run. Its folder had no copy of its stakes' disks, and its buddies keep only what it acknowledged itself, so
  `check` named 3,463 readings that its neighbours had acknowledged as lost. Given its disks, every one was there. `check` now
  calls such readings unchecked. The storm's recovery could not be judged in that run, which is why it was repeated.
- **The slowest machine sets the pace.** In the same run one machine skipped 16 rounds, at a speed-up that it had held in a
  cold start without faults. It was late in 364 rounds of 480, and the median machine in none.
- **Declared times matter to a tenth of a second.** I first ended a pause when the call to resume returned. Three stakes had
  woken, and widened, 0.2 simulated seconds before that, so the audit held their second wakes to the rule and found them
  narrower. A pause or crash ends when the command is given.
- **A partition of 1,000 machines is not an instant.** It took 27 s to set up and 16 s to heal, and I first declared all 55
  rounds. The audit objected, because 540 readings crossed the cut inside them; by the record it was whole for 21. The
  promises hold with either span declared.
- **Machines are scarce.** Three early requests were refused, and a later one for 46 brought 25.

## Where the bottleneck moves

- **One machine: memory.** 20,000 processes take 44 GiB under Python 3.13, and a stake-round costs 0.9 ms.
- **Tens of machines: the slowest one's CPU in the cold start.** The stakes take three quarters or more of a host's time. The
  median machine is half idle at the highest speed-up that all hold. I had forecast memory, from loopback runs under Python 3.11;
  at 2.1 MiB a stake, a core's 4 GiB holds more stakes than it can run at any useful speed-up.
- **1,000 machines: the host's fixed costs.** A stake-round costs 4.7 ms, of which 3.4 ms is the engine, against 1.3 and 0.3
  on 49. An emulator wakes, syncs its journal and writes to every neighbour eight times a round, whether it has 20 stakes or
  400, and nine tenths of a host's memory is not its stakes. So 20 times the machines cut each one's CPU for a round 6 times,
  and its memory 3 times.
- **Then the slot's length.** At 20 stakes a host and speed-up 480, a slot lasts 16 ms and the median host keeps only half a
  core busy. None skipped, but 7,582 frames came over 3 rounds late, since a slow host fell a second behind. The forecast from
  loopback was a limit of several hundred.
- **The network at no size.** In a round a machine sends 30 kB in 78 packets on 49 machines, and 10 kB in 80 on 1,000. No frame
  was late on the 1,000.
- **For the operator, starting and collecting.** The 1,000 took 10 minutes to start, 4 to receive the code and 3 to hand back
  their records, for a run of 200 s. `check` reads their folders in 65 s.

Submits feel the size too. With a quarter of 1,000 machines cut off, 109 of the run's 1,301 submits timed out waiting for
[their key's homes](keys-across-hosts.md), against 256 of 14,119 on the 48. The clients allow 0.3 to 6 s, and on the 1,000
a first packet to a new peer could take seconds.

## Choice

Nothing was changed for 1,000 machines: a host there uses a tenth of a core. Syncing and sending once a round would cut the
fixed cost, but news could then cross only one machine boundary a round, and half the links cross one at that size. See
[staggered wakes](../engines/staggered-wakes.md) for what several hops a round are worth. As it is, 1,000 machines map as fast as one.

## The sim engine alone

These runs use a stand-in stake that sends one 120-byte frame and one ranging exchange a round. CPU covers the emulator,
the record and the stand-in. They were measured once each with `python -m benchmarks.emulator OPTIONS`, on a 32-core AMD
EPYC virtual machine that was about half busy with other work.

| options | stakes | workers | CPU per stake-round | peak memory per worker |
| --- | --- | --- | --- | --- |
| `--workers 1` | 20,000 | 1 | 24 µs | 248 MiB |
| none | 20,000 | 4 | 30 µs | 147 MiB |
| `--workers 32 --rounds 60` | 20,000 | 32 | 64 µs | 136 MiB |
| `--collisions` | 20,000 | 4 | 34 µs | 151 MiB |
| `--clusters 5` (of 900 stakes) | 20,000 | 4 | 43 µs | 148 MiB |
| `--stakes 200000 --rounds 20` | 200,000 | 4 | 27 µs | 391 MiB |
| `--stakes 400 --workers 1 --rounds 300` | 400 | 1 | 40 µs | 183 MiB |

Each worker has a fixed cost in each slot, so more workers finish sooner but use more CPU in all.

## Launching without Slurm

With ClusterShell, given a sorted `hosts.txt` on every machine:

```sh
clush --hostfile hosts.txt -f 1000 -R exec "ssh %h icestake host frostmark \
    --out run --hosts hosts.txt --index %n --start-at $(($(date +%s) + 120)) --speedup 30"
```

This and the manual's Slurm recipe were tried on one machine's loopback addresses, without `ssh` or NFS.

`python benchmarks/hosts.py MACHINES RUNNING ROUNDS SPEEDUP` estimates a host's costs on one machine.
