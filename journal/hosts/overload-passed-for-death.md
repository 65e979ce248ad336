# Overload passed for death, and left lasting traffic

**Problem.** In release 0.10.0, 40 hosts that were short of CPU each had 38 peers after a power cut, and sent 224 packets a second where 47 would do. A flood of `ask` made hosts skip 56 rounds.

| cause | fix |
|---|---|
| A host that got a beat answered with beats, which the other answered in turn. So two hosts that had once dealt with each other did so for good. | A host sends `BEAT` only to hosts that it needs: neighbours, keepers and the owners of its copies. It answers with `ECHO`, which asks for nothing, and stops 10 s after the last need. |
| A peer that was silent for a second had its logs passed on. | They are passed on only once no host has heard it for a lease, by the gossip. |
| Clients' requests were served before the clock, however late the host was. | A host that is over half a round behind takes 50 requests a second of each kind, and tells the rest to wait. |

Waiting a whole minute before passing a log on was the first plan. It would leave a dead host's readings on two machines for that long, and the gossip tells slow from dead much sooner.

**Peers.** In the simulation, 24 hosts are back at exactly their calm peers a minute after a partition and a power cut (`test_peers_expire_within_a_minute_of_a_power_cut_and_of_a_partition`). Six real hosts had at most five a minute after a takeover. Forty real ones were not run again.

**The flood.** Two clients sent `ask` as fast as they could for 30 s, to one of three hosts of 30 stakes at speed-up 60. All shared three busy cores.

| requests are limited | rounds skipped | worst lag | asks answered |
|---|---|---|---|
| never (two runs) | 7; 19 | 7 s; 18 s | 739; 628 |
| from a whole round late | 2 | 2.4 s | 15,163 |
| **from half a round late** | 0 | 1.7 s | 15,408 |

So refusing early also answers twenty times as many, probably because the rest went stale in queues.

## The slowest `ask` is still slow

The aim was 50 ms for the slowest 1% at 1,000 a second, also while a host dies. `python -m benchmarks.failover --hosts 6 --stakes 120` gave a median of 4 ms. The slowest 1% took 93 ms before the death, and 1,131 ms in the minute after it. None failed.
One host gets over half of those asks, and was up to 1.4 s late, so its limit turned 2,259 requests away. Its socket's queue of ten was full 6,134 times. The other hosts were never late. With 200 a second on five hosts, the slowest 1% took 15 and 19 ms.
Two earlier runs showed about 2 s, with one socket for all clients, whose own queue could overflow. Why the busy host falls behind was not traced.
