# Spares on forty machines

**Question.** [Spares and leases](spares-and-leases.md) have run only as many hosts on one machine. Do they hold when `frostmark` runs as 20,000 processes on separate machines, under clients' load, through a dead machine, a partition, a pause, a lost rack and a power cut of all?
And do they meet their aims there: a dead host named in 15 s, its stakes answering in 30 s, the slowest 1% of 1,000 `ask` a second within 50 ms, and at most 12 peers a minute after a fault?

One machine cannot say. The stakes need 140 GiB under Python 3.11, a kill tests no sync, and on shared cores a stalled host cannot be told from a busy machine. The slowest `ask` was 1.1 s there, and nobody knows how much of that was the sharing.
Forty hosts are the fewest that showed peers multiplying after a power cut. They lie in eight racks of five. Eight spares cover two single machines and a rack, and leave one that must stay unused. A young stake's round costs about 6 ms, so 500 stakes at speed-up 24 need 1.2 cores, or twice that on a slow machine, beside their clients. Each machine therefore has four.

**A second question.** In the first run, the busiest host lost two fifths of its packets and its lease 50 times, under requests that 39 others relayed. Does it keep both now that relays pause, and do the promises hold with the release's stake? One machine has too few relays and no room for the stakes, so the run is repeated with the same machines, seed, load and faults.

**Answer.** The promises hold in both runs, no reading was lost, and no client got a wrong answer. All 14 takeovers came with no operator, and no sound host was ousted. `status` and the peers meet their aims. **A takeover meets its 30 s in 5 cases of 14, and `ask` misses its 50 ms throughout.**

**Method.** `benchmarks.fleet`, seed 111453, speed-up 24, on 48 four-core AMD EPYC virtual machines under Python 3.11, with a 1,500-byte MTU. Traffic went through tunnels that use their cores. The machines were half busy at the median, but shared their processors with others' work: the median one lost 6 to 9% of its time to that, and some lost 60% for a while.
Each machine ran four of the audit's clients, and its part of 1,000 `ask` a second. A quarter of those named one host's stakes. A crew collected three times.

| round, in the first run; the second's are 3 to 5 later | fault |
|---|---|
| 43 | One machine loses power for good. |
| 135 to 151 | Two racks are cut off. No spare may take over, and none did. Their stakes stopped when their leases ended. |
| 183 to 199 | One machine is paused. It is ousted, and exits with 2 when it wakes. |
| 230 | A rack loses power for good, with the spare that had taken over in round 43. |
| 302 to 307 | All lose power, and what they had not synced. Their files in memory are removed, as by a reboot. |

The storm lasts from round 120 to 360.

| | first run, c349cbda | second, 2d07bd52 | aim |
|---|---|---|---|
| `check`, without the lost machines' folders and with them | all five hold | all five hold | |
| open share; rounds to map; to reopen after the storm | 0.866; 20; 22 | 0.868; 17; 22 | |
| worst coverage; misleading stakes | 99.8%; none | 99.9%; none | |
| acknowledged readings; missing | 923,493; 0 | 935,149; 0 | |
| acknowledged by the seven lost machines; missing without their folders | 107,614; 0 | 109,664; 0 | |
| clients' calls that the audit judged; found wrong | 124,086; 0 | 132,172; 0 | |
| submissions that exited with 0; with 75 | 17,560; 9,099 | 18,189; 9,147 | |
| answers to the steady load; older than an earlier one | 1,022,531; 0 | 1,112,412; 0 | |
| seconds until `status` names a dead host, on every machine | 6.3 to 7.3 | 6.5 to 7.3 | 15 |
| seconds until its stakes answer: one machine; a paused one | **61; 42** | 28; 26 | 30 |
| the same for the rack's five hosts | 27, 29, **32, 38, 92** | 26, **34, 41, 42, 47** | 30 |
| `ask` in calm: median; slowest 1%; failed in 5 s | 14 ms; **5 s**; 11% | 12 ms; **5 s**; 1.5% | 50 ms |
| slowest 1% for the other hosts, in the minute after: a death; the partition; the pause; the rack | **3.6 s; 5 s; 5 s; 83 ms** | **188 ms; 106 ms; 5 s; 84 ms** | 50 ms |
| most peers a minute after any fault; at any time | 10; 23 | 8; 21 | 12 |
| seconds from the launch after the power cut until all hosts vote; until all run their stakes | 30; 33 | 20; 33 | |
| rounds skipped, of 19,200, with about 135 in the partition | 775 | 488 | |
| lapses of the busiest host's lease; its lost packets | 50; 517,724 | 0; 11,538 | |
| stakes that are silent at the end | 506 | 8 | |

The stake changed between the runs, and so did the machines. The busiest host's lost 16% of its time in the first run, and 7% in the second. So the second run shows that the [relays' pauses](relayed-repeats-crowded-out-the-gossip.md) do no harm at this size, but only the trials on one machine show what they gain.

## What the runs found

- [Relayed repeats crowded out a late host's gossip.](relayed-repeats-crowded-out-the-gossip.md)
- **`host.log` named no dead host while `status` was asked every second.** One time served both to notice the host's own pauses and to pace its log, and each request reset it. The rehearsal showed this.
- **`status` ran the hosts' last line into the stakes' first,** ever since its briefing moved to the top.
- **The audit missed the last rows of a machine that never came back.** It relied on `readings` to turn journals into Parquet, which only `check` does now. It then called 19 sound answers unrecorded in the rehearsal. Worse, the search for a lost rack's readings left out those of its last seconds.
- **`readings` exits with 1 on copies of a killed rack's folders,** as the manual says, and the audit stopped there. In the first run I let it go on, and that exit was its only finding. It now expects that one doubt. Nobody ran `--accept-loss` on these folders.

## The misses

**A takeover** reached the spare's first step after 21 s every time, as the rules say. Only then does the spare fork its 500 stakes and refill them, and it runs the rounds that passed meanwhile before any answer counts as recent. That took 5 to 26 s more, and 40 and 70 s on two machines that were losing a third and a half of their time.
The 22 s on one machine were for 20 stakes. Forking while the spare waits for the lease would save part of it. That is work on waiting time, so it waits for the gate.

**`ask`** failed in calm, wherever I looked, because the stake's host was behind the clock and took only 50 requests a second. One such host in forty is enough to put the slowest 1% at the clients' limit. In the second run's best half minutes it was still 81 ms, which was not traced.
So sharing one machine was not the whole cause. These machines did not have cores to themselves either, so that question stays open.

**The ground reopened slowly after the first takeover,** in 52 and 55 rounds, though `recovery` holds. Without the lost machine's folder, `check` says of the second run that it did not reopen before the storm. That was not traced.

**A wrong guess.** I sized the machines for 6 ms a stake-round, from release 0.10.0. A host took about 21 ms in its first 20 rounds, and 6 ms only over its whole life. Every host skipped rounds in the cold start, five at the median, so the rounds to map are no figure for the stake. Speed-up 12 would probably have suited these machines.

**Reading the record is slow.** The three collections gave 13 million rows for 0.9 million readings, since a stake also hands over the copies that it keeps for others. `readings` took six minutes, and `check` six to ten. `status` of the 40 folders took 11 to 18 s.

The second audit read each collected row once where its copies differed only in their stake and time, which it ignores. Its clients and checks are the benchmark's, so no independent tester has judged these runs.

## Not done

- No run on 200 machines. Peers did not multiply on forty, which was the reason to go on. Spares among 1,000 hosts have run on no real machines.
- The wait of `submit` for a new keeper was not measured here.
- No physical machine lost power. The virtual machines dropped what was not synced.
- [Hosts' logs still only grow.](logs-that-grew-with-time.md) Dropping a reading safely needs word that it has left the cluster, and the keys and `readings` both rest on whole logs.
