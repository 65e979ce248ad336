# What a host costs

**Problem.** Among 1,000 hosts of 20 stakes, the hosts' own CPU was 3.1 times their stakes', and a host that is short of CPU gets ousted. The target was 0.5. The slowest 1% of `ask` took 391 ms, where the target is 50.

**Method.** `python -m benchmarks.cluster.among` runs eight real hosts of `frostmark` beside one process that stands in for the other 992. It has the whole hosts file, gossip, keepers and a light load of `ask`.
A sampler of stacks by wall time was useless on a crowded machine, since it mostly showed where processes queued for a core. A timer of CPU time inside each process gave the shares below.

## Where it went

A supervisor took 0.030 cores, its emulator 0.007, and their stakes 0.022. The guess had been that chores which grow with the hosts dominate. They were about a fifth. The rest was the number of turns.

| part of the supervisor | share |
|---|---|
| chores, run at each of some 70 turns a second, whatever had woken it | 40% |
| packets | 21% |
| measuring memory for the report, every 5 s, on a thread | 13% |
| waking up | 8% |
| steps, and the rest | 18% |

## Changes

| change | what it gains by itself |
|---|---|
| Chores run when a packet or message that can give them work has *stirred* them, and otherwise twice a beat, 4 times a second at least. Gossip keeps its own timer. | Their 12 ms a second became 4. |
| Memory is measured after a quarter of the time run so far, and at the end. | Of 4 ms a second, 1 is left after a minute, and less later. |
| A gossip table is packed by a small compressor, and merged with fewer array operations. | Nothing that shows through the noise. Most of a call's cost is its cold caches. |
| A host that returns compares digests before it works out its scenario's essence. | About 0.4 s of its launch, by the profile |
| Stakes give way on any host of a survey over 200 stakes, and not only on a host that has so many itself. | See `ask`, below. |

The chores' gain is from the profile. That of the memory is what the profile of the first thread leaves unexplained.

The first three changes were timed together against their parent commit, in turn, on a machine that ran nothing else. Sixteen hosts shared four cores, for 30 s each time.

| cores a host | first pair | second | third |
|---|---|---|---|
| supervisor, before | 0.032 | 0.034 | 0.037 |
| supervisor, after | 0.018 | 0.026 | 0.023 |
| stakes, before; after | 0.031; 0.033 | 0.036; 0.082 | 0.075; 0.062 |

I gave the hosts too little time to load, so in the last three runs the cold start reached into the measured time, as their stakes show. Only the first pair is of calm alone.

**What went wrong.** Packets that wait for a name to be looked up were passed on in the chores, and expire after 0.25 s, which had become the chores' own period. No test saw it, since tests list addresses. They now have a timer of their own.

**Costs.** A timer in the chores, such as that for sending a copy again, may fire up to 0.25 s late, where it was 0.05 s. A peak of memory late in a long run may be missed. A new source of work must stir the chores, or it waits for their timer.

## `ask`

Hosts that share a machine all step at the same instant, so a request queues behind some 40 stakes. Four virtual machines of four cores ran 16 hosts each, in calm. The stakes' priority changed every 15 s, four times through all three settings. Each cell is the range over the machines, of about 980 calls each.

| stakes run | median | 90% | 99% |
|---|---|---|---|
| as the host does | 5 to 6 ms | 28 to 38 ms | 63 to 83 ms |
| at nice 5 | 5 to 6 ms | 18 to 19 ms | 40 to 61 ms |
| **at nice 5, as batch work** | 5 to 6 ms | 16 to 18 ms | 40 to 55 ms |

With a fifth machine that was three times slower and lost a fifth of its time to others, and before that change, the slowest 1% took 455 ms. One saturated machine decides that figure, if it has over 1% of the calls.

## What stands in the way

[At full size](a-thousand-hosts-on-sixty-three-machines.md) the hosts now cost 1.86 times their stakes, and the slowest 1% of `ask` take 158 ms. Both targets are missed.

A host of 20 stakes wakes 85 times a second, for 60 packets and its timers. Python that only wakes, checks one signature and sends one datagram takes 88 µs here. So the floor for this traffic is 0.007 cores, a third of the stakes' cost, and the supervisor is at 2.5 times that here.
The emulator adds 0.007, nearly all of it some hundreds of NumPy calls a step, on arrays of two or three stakes. Together the floor and the emulator are over the target. Neither grows much with a host's stakes, so this is a problem of small hosts.

| option | why not |
|---|---|
| Gossip half as often | It would save about an eighth of the hosts' CPU, by the profile. But word would take half a lease to spread where it takes a quarter, and that slack is what keeps a busy host from being ousted. |
| Push the asker's table as well | Word needs a fresh question to prove its age, so that is three packets an exchange. By the usual count it spreads 1.6 times faster for 1.5 times the packets. |
| Read the socket only every 20 ms | It halves the wakes, and adds 20 ms to the median `ask`. |
| A second socket on the same port for urgent packets | Sharing a port would also let a second copy of the host start on it. |
| Stagger the hosts' steps | It helps only hosts that share a machine, and makes the later ones' frames miss a step. |

None of these was built. The way to 0.5 is to carry gossip in the beats that are sent anyway, and to give the emulator a compiled step.
