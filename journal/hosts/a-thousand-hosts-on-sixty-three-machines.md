# 1,000 hosts on 63 machines

**Question.** With [their chores cut](what-a-host-costs.md) and gossip served first, what do 1,000 hosts cost beside their stakes, and how long does `ask` take? Is any living host still ousted under clients' load, through a dead machine, a partition, a lost rack and a power cut of all?

One machine cannot say. The hosts need 300 GiB. Their cost is mostly that of waking up on a virtual machine, which loopback does not show. And a power cut's recall needs all 1,000 to be real.
A rehearsal on five machines comes first, with as many hosts on each, to try the scripts and to see what an `ask` waits for.

**Answer.** No living host was ousted, and `check` finds all five promises kept. The hosts are cheaper and `ask` is quicker, but both miss their targets.

| | [0.11.0](../engines/where-the-time-goes-at-0.11.0.md) | now | target |
|---|---|---|---|
| takeovers; of living hosts | 46; 29 | 16; **0** | 0 |
| `honest`; `recovery` | broken; unchecked | **hold** | hold |
| `budget`, `durable`, `widening` | hold | hold | hold |
| worst coverage; misleading stakes; open share | 99.8%; none; 0.84 | 99.8%; none; 0.84 | |
| acknowledged readings; missing without the lost folders | 874,038; 0 | 854,554; 0 | 0 |
| confirmed submissions; missing, or with another value | 28,602; 0 | 25,708; 0 | 0 |
| hosts' own CPU, in core-seconds | 138,192 | 75,551 | |
| over their stakes' | 3.1 | 1.86, and 1.6 in calm | 0.5: **missed** |
| slowest 1% of `ask`: calm; as a machine dies | 391; 462 ms | 158; 274 ms | 50; 100 ms: **missed** |
| all hosts vote, from the launch after a power cut | 309 s | 67 s | 60 s: **missed** |
| stakes run again: dead machine; lost rack | 27 s; 26 to 39 s | 28 s; 29 to 32 s | a machine's in 30 s |
| `ask` answers that went back | 4 of 1.34 million | 0 of 1.37 million | 0 |
| `check`, on eight cores | 836 s | 214 s | 150 s: **missed** |

**Method.** One run of `benchmarks.thousand` at dbb734d9, with the earlier run's seed, speed-up, rounds, storm and faults. 1,000 hosts and 48 spares were dealt round 63 four-core virtual machines, each a rack. Their traffic went through tunnels. They lost 7% of their time to other work in calm, and the worst 43%; the earlier run's lost 11%.
Each second, clients sent 1,000 `ask`, 20 `submit`, and a `status` to each rack. One host was killed in round 46, eight racks were cut off from 150 to 165, a rack was lost in 195, and all lost power in 240, for 17 s.

Readings and submissions were looked for in the surviving folders' `acks/`, and `check` judged the stakes' disks.

The earlier run's scripts were not kept, so these are new, and the two runs are not a controlled pair. This one had no `collect` and none of the audit's clients. Its most-asked host had 10% of the calls, where that one's had about 6%. It also has all the other changes since 0.11.0, such as the rule for takeovers and the quicker `check`.

## Where the time goes

From the launch to the last exit took **1,625 s**, of which the clock fixes 1,480 and the lead 132.
The least for this hardware is **161 s**: the stakes' 40,684 core-seconds over 252 cores. The hosts' own raise that to 461 s, where it was 727. Supervisors took 56,319 core-seconds, emulators 14,780 and zygotes 4,452. About 14,000 of those went on the two launches and on waiting for the start.

Times are seconds until so many hosts had finished. Shares are percentages of all cores' time, up to the 90% mark or over the whole phase, sampled every 2 s. Sending is the tunnels' CPU and the kernel's soft interrupts, and disk is I/O wait. Others are mostly clients and the sampler. Idle machines wait for the clock.

| phase | half | 90% | last | stakes | hosts | sending | disk | others | stolen | idle |
|---|---|---|---|---|---|---|---|---|---|---|
| launch: all forked | 35 | 45 | 68 | 19 | 51 | 3 | 0 | 18 | 3 | 6 |
| cold start: 90% usable | 24 | 72 | 16 never | 33 | 20 | 4 | 1 | 6 | 4 | 31 |
| calm: lag at its end | 0.0 | 0.0 | 0.8 | 9 | 15 | 3 | 1 | 5 | 7 | 59 |
| storm: likewise | 0.0 | 0.1 | 0.4 | 8 | 20 | 4 | 1 | 6 | 7 | 54 |
| power cut: stakes run | 61 | 75 | 106 | 15 | 54 | 6 | 0 | 14 | 6 | 6 |
| power cut: votes again | 61 | 64 | 67 | 13 | 59 | 6 | 0 | 14 | 6 | 2 |
| rejoin: 203 storm hosts usable | 92 | 132 | 176 | 12 | 17 | 4 | 1 | 5 | 6 | 55 |
| shutdown | 6 | 8 | 13 | 1 | 40 | 2 | 1 | 23 | 5 | 28 |

The power cut's times are as each rack's `status` showed them, so a few seconds late.

**Why the last were last.**

- Launch, and stakes after the power cut: slower machines. Three of those that lost most time to others held 38 of the last 100 hosts each time.
- Votes: every host needs the winners of all the others, so they finish together, and the machines had no idle time until then.
- Cold start: the hosts that never became usable are as many as the earlier run had on the mirrored ridge. They were not traced again, nor was the rejoin's tail, which lay on no machine in particular.
- `ask` in calm: half of the slowest 1% were for stakes on four machines that lost a quarter or more of their time. Between the 38 machines that lost under 5%, the slowest 1% took 58 ms.

| while | `ask`: median; slowest 1%; failed | `submit`: median; slowest 1%; failed |
|---|---|---|
| cold start | 16 ms; 1.3 s; 0.15% | 12 s; 160 s; 1.7% |
| calm | 7 ms; 158 ms; 0.00% | 10 s; 160 s; 2.6% |
| a dead machine's minute | 9 ms; 274 ms; 0.00% | 12 s; 160 s; 2.6% |
| partition | 8 ms; 5 s; 19% | 11 s; 160 s; 3.5% |
| a lost rack's minute | 8 ms; 153 ms; 0.00% | 9 s; 59 s; 0.7% |
| five minutes after the power cut | 12 ms; 5 s; 16% | 12 s; 160 s; 2.5% |

Clients gave up after 5 s and 40 rounds. The dead hosts' stakes are left out of their minutes, and the storm's stakes out of `submit`.

## Open

- A supervisor takes 0.030 cores in calm, as much as its stakes and more. [What stands in the way](what-a-host-costs.md#what-stands-in-the-way) is the number of its wakes.
- As before, 2.6% of submissions in calm are not acknowledged in 40 rounds. Most that failed in the whole run had no word from the other stake. That was not traced.
- `readings` of the surviving folders took **798 s** on one core, where the earlier run's took 477. It wrote 14.7 million rows, none of which had been collected. Why it was slower was not traced. It exited with 1, since a lost rack's hosts might have acknowledged readings among themselves.
- `check` leaves the hosts' 14,664 skipped rounds out of `honest`, and the last 720 s of one declared fault out of `widening`.
