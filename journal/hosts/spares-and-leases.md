# Spares take over a dead machine, under leases

**Problem.** Among 1,000 machines one is always failing. In release 0.10.0, neither `status` nor any `host.log` named a host that had been dead for 20 s, and its stakes stayed off until an operator ran `replace`.
That command needs the operator's word that the machine is off, because [a machine that was only cut off ran on beside its replacement](ousting-machines-that-still-ran.md). A takeover with no operator needs something else in place of that word.

## Safety rests on the lease alone

Hosts already gossip the age of their word of each other, and word passes only between hosts with the same roster. So a roster is an epoch. Once most machines have taken a change, no machine that lacks it can get word of most again.
A host therefore runs stakes only for 8 s after its newest word of most machines. A successor waits for word of most, and then for 9 s. Neither needs to hear the other.

| option | why not |
|---|---|
| Raft or Paxos for the roster | The roster is a set that only grows, so hosts cannot disagree for long. Two changes for one place are two takeovers in a row, and the lease covers that. |
| The spare chooses a place | Several spares would choose alike, and each loser would have claimed its folder for nothing. The first living host chooses, and two that both believe so only waste a spare. |
| Spares as full members, with votes | Two hosts and a spare would then work. But a host's index names its stakes, logs and record everywhere, and `submit` needs three hosts anyway. |
| The lease of keys and acknowledgements (3.6 s among three) | Each change of roster ends that one, so every takeover would have stopped all stakes. So would a stall of 4 s. |

Four cases needed more than the plain rule.

- **The successor may not count its own place.** Among three hosts, the old machine with one host and the spare with the other are both majorities.
- **An unsure host's word counts for nobody.** Otherwise two spares and one host outvote the two old machines and another host, among five.
- **A host that lost its disk is unsure too,** since it may have forgotten the change. With that rule removed, `test_a_host_that_has_lost_its_disk_gives_an_ousted_machine_no_lease` shows two machines running one host's stakes.
- **The votes are those of the hosts file.** A move can split a machine's vote, and majorities under two weightings need not overlap.

The lease is timed by `CLOCK_BOOTTIME`, which runs through a suspend. A paused virtual machine may stop that too, so a forward jump of the wall clock ends the lease.
A step is chosen by a time that was read before the lease was checked. So wherever a pause falls, no step is of a time after the lease.

The lease also governs keys and acknowledgements, and a rebooted host is unsure too. [Both came later](a-forgotten-takeover.md).

## The first design lost a reading

It replaced every silent host for which it had a spare. In the simulation (seven hosts, seed 10), three hosts were cut off for 10 s. One acknowledged a reading on the other two just as the cut healed, and all three were ousted.
No disk was lost, yet the cluster no longer had that reading. A host and its two usual keepers would have taken its whole history with them.

An ousted machine could hand its logs over before it exits. But until it did, a complete `collect` would omit confirmed readings. So spares are used only while the silent and the still refilling hosts are within what a reading outlives: two machines, or one rack.
Beyond that `status` asks for the operator. A rule that stops counting a machine once its copies are made up would allow more. It needs state that a new chooser lacks, and matters only after the spares have run out.

## A blank spare found nobody

An independent tester (a model) saw no overlap and no lost reading in 27 takeovers. But once every listed machine had been replaced, a spare with an empty folder waited for good, since it offered itself only to the listed hosts. That struck new spares, and successors that had lost their disks.
It now also tries the other spares' addresses while nobody answers. It cannot know which host is there, so an offer is sealed for any. The simulation had never replaced all its machines.

## Times

| | 5 real hosts | by the rules, among 1,000 |
|---|---|---|
| `status` names the host | 4.9 s | 12 s |
| its stakes answer again | 22 s | about 30 s, and a round |

The first column is from `python -m benchmarks.failover --hosts 5 --stakes 60 --asks 200 --pause`, once, on three busy cores. The spare loads its stakes and gets its readings back during its wait.
The 10 s of silence are a choice: a host that is run again on its own disk is back in 6 s, and a spare should not be spent on that.

**Tests.** `tests/benchmarks/test_cluster_spares.py` judges safety and deadlines on the virtual clock, and `tests/engines/test_spares.py` runs real processes.
