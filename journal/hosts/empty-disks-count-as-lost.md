# Hosts guessed that a missing disk had held nothing

Entry: D13, D14, D15, D16

**Found by** independent testers (models). A key was granted twice if its recorders were lost before any other host had met them, if one was wiped and another retired, or if it was unconfirmed and they shared a lost rack. `readings` exited with 0 after most machines were lost, if no surviving disk had met them.

**Cause.** An empty disk counted as lost only if some other host remembered it, so that a late launch would need no operator. One rack's loss was excused too, and retired hosts were not counted at all. [Each exception](a-key-whose-recorders-were-all-lost.md) needed state of its own: a list of voters, an open loss, and two flags in every page of winners.

## Keys

A home whose votes are not whole never votes on the strength of having heard every host. It learns the winners from most of the key's other homes, or it waits for `unblock`. If fewer than most have lost their votes, the first always comes to pass, so nothing needs to be counted. The list, the open loss and both flags are gone.

A retirement gives keys new homes, which may all have their disks. So each host's votes list the layouts of machines that it has known since it last caught up. If retired hosts and those that say they have lost their votes are most homes of any key in one of those, it waits for `unblock`, and `retire` says so.
No other layout can have granted a key: a host catches up in a layout only after some host has heard all the others in it.

| option for retirements | outcome |
|---|---|
| wait whenever any host is retired and any has lost its votes | This was the first draft. It misses a retirement that takes most homes by itself, and it would stop all keys whenever a retired place is given to a new machine while another is still retired. |
| wait if three hosts are gone, wherever they are | It needs no state, but three of 1,000 would stop all keys. |
| count under each earlier layout | It was chosen. Four adjacent hosts of 40 need no operator. |

## A launch that is a little late

With no exception at all, `--start-at $(date +%s)` would block every key, and make `readings` exit with 1 for good. That refuses ordinary use. But a cluster that is launched 3 s late gets the same inputs as one that granted a key in those 3 s and was wiped. Only the clock is beyond such a loss.
So no host grants or acknowledges anything until 10 s after the start, and a host that is launched by then is new.

| option | outcome |
|---|---|
| a grace of 10 s in which all hosts work as usual | It is the old guess, for a shorter time. |
| work at once if every host is heard to have been on time | It needs word from all to all, and still fails if all are wiped in the grace. |
| trust the machine's uptime and its empty `/dev/shm` | Another machine may have had the name, and containers have fresh memory. |
| wait out the grace | It was chosen. It costs the first 10 s of `submit`, and a shorter run lasts that long. The record's rows keep their times. |

## Readings

A host is now silent from the end of that grace until the first trace of it. Such a silence leaves a doubt if it overlaps that of a host which is known to have run.

Two such silences alone should not, or two stragglers among 1,000 machines would leave `readings` at exit 1 for good. My first thought was to doubt from three on, since a reading is on three machines. That is sound, but three stragglers are as ordinary as two.
The lease gives a better bound. A life that has not yet had word of most machines marks its gossip, and each host that it asks logs it before answering. Word of most machines comes to a minority only along a chain of such questions, so the chain leaves a trace outside it. Either that trace is on a disk that is here, or that disk's own silence overlaps.
So untraced hosts alone leave a doubt only if they are most of the machines. Only word from after the grace counts, which keeps these signs to a few seconds' gossip for each life, and not the two minutes of a launch.

**Cost.** A replaced rack, a retirement of most of a key's homes, or a launch of those over 10 s late needs one `unblock`. If most machines are that late, `readings` exits with 1 for good.

**Tests.** In `test_quorum.py`: `all_who_recorded_it`, `the_other_was_retired`, `were_retired_or_wiped`, `only_one_rack_recorded` and `every_key_keeps_most`. In `test_accounting.py`: the two with `nobody_met`. In the simulation: `retire_asks_for_unblock` and `noted_by_a_chain`. On real hosts: `launched_just_after_the_start` and `before_the_rest_were_launched`.

**Checked** with [the rule for cuts](a-minority-acknowledged.md). `benchmarks.cluster` held on 30 fresh seeds each of 4, 7 and 12 hosts, under about 5,700 faults. Two histories of five real hosts had 35,000 clients' calls, and one of them began under 0.10.0 and was upgraded host by host. Neither lost a reading or granted a key twice.
In both, `readings` exited with 1 after a rack was wiped, as it did before. One confirmed key was seen on only two machines as its call returned. That host cannot have confirmed it before a third had logged it, and the script passes over a machine if any log vanishes while it reads, so I take it for a miss of the script. I did not prove that.

**A race that I nearly left in the tests.** Their hosts load the engine before the command reads the clock, so on a busy machine all would have counted as launched late. They are now told when they were spawned. The product cannot use its process's start time, since a script may sleep and then `exec` it.
