# Keeping readings when a whole machine is lost

## Problem

A reading is stored at both ends of its link, and hosts hold compact patches of the glacier. In a run on four machines,
95% of 23,642 acknowledgements had both ends on one. The machine's run folder may vanish with its disk.

## Options

The first two were sized on the links of `frostmark`, and not built.

| machines | 16 | 50 | 1,000 |
| --- | --- | --- | --- |
| **By geography**: links inside one machine | 97% | 90% | 50% |
| other machines that a frame goes to | 0.14 | 0.32 | 2.0 |
| machines that one talks to, median | 4 | 5 | 7 |
| radio hops to another machine, mean and most | 5.0, 30 | 2.8, 30 | 1.1, 4 |
| **Scattered at random**: links inside one machine | 6% | 2% | 0.1% |
| other machines that a frame goes to | 8.3 | 12 | 16 |
| machines that one talks to, median | 15 | 49 | 263 |

- **Placement**, so that no link lies inside a machine. Scattering multiplies the traffic by 8 to 60, makes the number of
  peers grow with the number of machines, and still leaves links inside. Removing them all is a graph colouring, which a
  cluster whose stakes all hear each other makes impossible with fewer machines than it has stakes.
- **A third copy by radio.** Stakes would have to be told about machines. Every reading would cross five hops on average
  with 16 machines, from a budget that the cold start already uses up, and some could not be acknowledged in 30 rounds.
- **Hosts mirror the SQLite files.** At least a 1 KiB page a commit, to protect one reading. Not built.
- **Hosts mirror acknowledgements** (chosen): 53 bytes each, to two buddies, and no radio bytes.

## Design

The log is append-only and there is one for each start of a host, so every copy is a prefix of the same bytes. One rule,
"offer what the other side lacks", then does replication, failover, re-mirroring to a replaced buddy, and restoring.

An acknowledgement waits for either of two buddies, so one dead buddy delays nothing. A host that reaches nobody
acknowledges nothing. Releasing after a timeout would keep `submit` working there, but a host cannot tell dead neighbours
from its own isolation, and losing it next would lose the reading.

## Results

Two runs of 1,600 stakes on four machines, each with a power loss, a pause, a partition and a destroyed machine, under
16 clients:

| destroyed machine | submits that exited 0 | held at both ends afterwards | median wait |
| --- | --- | --- | --- |
| never replaced | 398 | 398, counting its buddies' copies | 2.2 rounds |
| replaced by an empty one | 618 | 618, and all in `acks/` | 2.1 rounds |

## What went wrong

- A host noted a submitted key only when the stake answered, and forgot it on a restart. Two readings with one key could
  both be accepted, and the record, which dropped repeats by key alone, left one out. A key is now claimed before the
  request goes on, is relearned from the record and the mirror, and the record drops only exact repeats.
- That still left keys that two unrelated hosts could both accept. See [keys across hosts](keys-across-hosts.md).

## The rules as built

Packets are signed with a hash of the run's settings, which keeps out other runs but no attacker. Two dead of a key's five
machines, or one of three, delay it by a second; with more, it waits. When `check` is given a replaced machine's old folder too, a
file name in `faults/` may be in both, and a reading may be in `acks/` more than once.

- A reading that was answered by radio stays unacknowledged only if neither copy arrives and the machine then loses its disk.
- A host also copies the readings of a link whose other end has been out of reach for a day.
- A replaced host's readings come back as uncollected, since its `collected/` may be gone. In a long survey, run `collect` then.
- If it is never replaced, `readings` and `check` find the copies in the others' `mirrored/`.
- A host that is down at the end has copied no disks into RUN. Run its command again to do that.
- A restart reads the host's logs through, at 10 s a million readings, in under 200 MiB.
