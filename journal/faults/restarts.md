# What a stake remembers over a restart

## Problem

`widening` wants a restarted stake's first region to contain its last one, and a stake cannot tell a kept disk from an old one.
`recovery` wants the median error back within 0.1 m in 50 rounds, though a cold start takes over 100 rounds to reach its best.

## Regions

| option | cost |
| --- | --- |
| Sync a bound on the region before each publication | A commit every round, and an old disk still lies. |
| **Publish the survey's circle until placed again** | The stake is unusable for a few rounds. |

The circle is sized from the clock and grows at three times the speed bound, faster than any region can move and grow. A region
that would poke out of it is replaced by it. So it contains everything published before, with no disk at all. The epoch is the
clock, for the same reason.

## Accuracy

With nothing recalled, 5 of the first 31 fault campaign seeds broke `recovery`. Two causes showed in plots against the same
seeds without faults:

- A restarted stake used only its new readings, while its peers averaged old and new. Each link then pulled unequally at its two
  ends. It now recalls the newest readings from its disk.
- It started again from the landmarks. It now saves its cloud and its GPS track every 15 rounds, and starts from that cloud once
  live evidence has placed it nearby.

A saved cloud first lasted until the ice could have moved 30 m. One campaign seed then rolled every disk back 90 rounds on fast
ice, and coverage fell to 85%: the ice had sheared the saved shape. It now expires at 1.2 m, and that seed holds at 99.5%.

After recall and saving, 4 of 60 seeds broke it, three by under 0.03 m. In the fourth the error rose just as much without any fault: the mesh
was converging on a worse answer than its lucky start. With five to eight GPS stakes, that wander is about the size of the
promise's allowance, and I found no honest way to remove it. Publishing a worse position before a fault would pass, and would
be a cheat.

## The first wake is not always empty

On an overloaded host, two stakes with old disks missed their first wake, found frames waiting at the next, and published a region at once. Both were covered,
but the promise is to start from the survey box. The first estimate of a later life is now the circle, whatever it has heard. A life counts as a later one
from the time at which the ledger starts to stamp them.

The same seed then broke `widening` after a pause, again on hosts that skipped rounds. The emulator leaves the first scheduled wake after a pause empty, and that
was the wake skipped. A resumed stake is now marked as having been away, so its first real wake is the empty one.
