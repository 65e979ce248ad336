# 1,000 hosts on twelve machines

**Question.** Does `frostmark` keep its promises as 20,000 processes on 1,000 hosts, through power cuts, a partition, and a rack that is lost and replaced?
One machine cannot say. A host of 20 stakes takes about 270 MiB, so they need 270 GiB, and a kill tests no sync. Twelve machines of 32 GiB are the fewest that hold them with a quarter to spare. A thirteenth replaces the lost one.

**Answer.** Not yet. No reading was lost and no stake misled, but `check` found `honest` and `recovery` broken, in a run that had to be mended halfway. It found three bugs that 200 hosts on one machine had not. [A clean run](a-thousand-hosts-on-sixteen-machines.md) followed.

**Method.** `benchmarks.racks`, seed 94117, on eight-core virtual machines under Python 3.13, with a 1,500-byte MTU. Their traffic went through tunnels that use their cores, and their processors can differ twofold.
Each host had its own name. The stakes were those of dca6ca9d, which wake in every round. Each machine ran eleven of the audit's clients.

Before that, 200 hosts of two stakes ran on four cores at speed-up 8 (seed 612), with a rack killed, a partition and a rack replaced. `check` and the audit found nothing broken.

## What went wrong

All three bugs had one symptom. A copy of a log stays for good, and its holder sends beats to its owner. So copies cause load, load causes silence, and silence causes copies.

| attempt | what was seen | cause | fix |
|---|---|---|---|
| 1, speed-up 20 | the slower machines skipped up to a fifth of the cold start; stopped before any fault | too few cores | speed-up 15 |
| 2 | 26 to 190 logs a host after the partition, in place of 3 | a holder of a silent host's log passed it to any two hosts that it heard, and so did they | such logs stay among the owner's eight likeliest living keepers |
| 3 | the partition passed, but there were 66 to 150 logs a host after it healed | each look-up of a name started a thread, and waited for it: 90% of a supervisor's time. A host that called all the others stalled, took them for silent, and chose new keepers | lasting threads; no search just after a host's own stall; earlier stand-ins first, and a back-off for new ones |
| 4 | 5 to 13 logs a host through the partition, three power cuts and the replacement. After a power cut of all machines, 700, and full disks | a keeper that was slow to take one log was offered every silent host's | it is offered only those that it may keep |

**A wrong guess.** After attempt 2, I took its cause for the only one. The simulator could not confirm that: at 160 hosts it showed 9 logs a host with and without the fix, since its hosts have no CPU to run short of. The last cause was probably at work in all three.

In attempt 4, I killed all hosts in round 334, deleted the other hosts' logs that each had gained since the power cut, and started them with the last fix, as after a reboot. They then kept 23 to 33 files each, of four lives.

Gossip had a fault of its own, found by reading: a first packet to or from a name was dropped during its look-up, and nearly every later one asked the name server again.

## Attempt 4

One machine lost power in round 42, and three were cut off from 49 to 62. In the storm, two lost power in round 137, one was lost for good in 186, and all lost power in 264.

| | |
|---|---|
| worst coverage; misleading stakes | 99.96%; none |
| `honest` | **broken**, by `check` alone: after the last restart, 11 stakes have no estimate for up to 30 rounds or so, in which it holds that they should have run. Not traced; their hosts were loading then |
| `budget`, `durable`, `widening` | hold, by `check` and the audit |
| 55,447 calls of clients | the audit finds nothing broken. 13,392 of 31,445 submissions exited with 75 |
| `recovery` after the storm | **broken**: median error 0.77 m after 50 rounds, against 0.56 m before. The slowest hosts were still loading 25 rounds after the storm. Not traced further |
| open share | 0.63, with 22% of stake-rounds not run |
| submissions that exited with 0 | 6,823 readings under as many keys; none missing |
| acknowledged by the lost rack | 51,747; none missing without its folders |
| `replace` of 83 hosts | 16 s |
| `collect` of 959,183 rows | 9 s. Two later ones exited with 75, during a refill and under overload |
| a host | 0.065 cores and 296 MiB at the median |
| a machine's 83 hosts load in | about 100 s, or 25 rounds |
| `status`, `readings`, `check` of 1,000 folders | 69 s, 81 s, 344 s |

## Open

- **After a reboot of all, most new keys waited for five minutes,** and some for seven. A home with no partner that has caught up asks every host, so all must load first. Asking only the five homes would free a key whose homes were all rolled back, though its reading survives. I had put the cost at 0.2 s of CPU a host, and left it. Where the minutes went was not traced.
- **Copies are never dropped,** so each fault leaves some more beats for good.
- **The aim of 20 s for `status`** is missed on real folders.

## Odds beyond the promise

Among 1,000 hosts there are 1,000 sets of three that share a log. If k hosts lose their disks at once, at random, some log loses every copy with a chance of 1 − exp(−1,000 C(k,3) / C(1000,3)). Of the 220 sets of three of these twelve racks, 12 share a log.
