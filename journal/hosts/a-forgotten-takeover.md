# An ousted machine acknowledged readings

**Problem.** An independent tester (a model) lost two acknowledged readings, in a history of 20,224 calls and 16 takeovers on three hosts. Host 2 was cut off, and a spare took it over. Host 0 was then put back to an earlier disk, and heard only the old host 2.
That machine's stakes had stopped and never ran again. But it still had two readings that it had been unable to copy. It now copied them to host 0, and wrote them into its record. Then host 0 was ousted too.

## There were two majorities, and only one was careful

[The lease](spares-and-leases.md) ignores the word of a host that may have forgotten a takeover. But it governed only the stakes, and requests as they came in. Acknowledgements and keys still went by the older `Majority`, which takes anybody's word.
With spares, they now need both. So do the outcomes of `collect` and `handheld`. `replace`, `retire` and `unblock` need no lease, since they are the way out when nobody has one.

The same cause had a second form, which reading the code showed. A host that starts asks the others for the keys that have been granted. From an ousted machine it would learn none that only it and the successor had known, and it would then vote as if it knew them all. It now asks only once it is sure of its roster.

The simulation had missed this for two reasons. Its checker passed over whatever a machine acknowledged once it was no member, which is right only without spares. And its random faults never put a forgetful host on the ousted machine's side of a cut.

## A snapshot leaves no trace

The tester's host could tell that its files had been copied back. One on a snapshot of its whole disk cannot, and it gave the ousted machine a lease too. Only the machine's memory shows that a roster is not old, so a sure host now keeps its roster's digest there.

| rule for a host that starts | verdict |
|---|---|
| Trust a disk that looks whole | The old rule. With a snapshot, the simulation's ousted machine acknowledges or runs its stakes. |
| Every restart is unsure until it hears most sure machines, or all | After a power cut nobody is sure, so one dead machine in 1,000 would stop the rest for good. Each crash of a process would cost 8 s too. |
| Rebooted hosts vouch for each other, each counting itself | Among three, the forgetful host and the ousted machine are then a majority, as before. |
| **They vouch for each other, but none counts its own machine** | Chosen. If most machines took a change, then any majority without the forgetful one has another that took it. |

A process that restarts on a machine whose memory has the digest is sure at once. A wiped host and a new successor still vouch for nobody.

**The price.** A rebooted host waits 8 s for its lease. After a power cut of all, three machines need all three, and five need four. Fewer need the operator's `replace` or `retire`.
No rule can do better among three: a rebooted host that hears one other cannot tell a dead third from a third that runs on with a spare.

**Left.**

- Two machines that are put back to snapshots together can vouch for each other. So can one whose memory is restored with its disk. Either must also be cut off with an ousted machine that still runs and was never told.
- A successor does not wait out the word of its own last life. That matters only if it forgets a later takeover, and has its place again, within 8 s.
- A host that has no lease as the run ends leaves its last readings unacknowledged, and says so. They are on its disks.

## Spares gathered all hosts in one rack

The new fault, `forget`, brings two takeovers in a row. On three hosts, 3 of its first 12 seeds then acknowledged a reading in one rack alone, because both spares stood in the third host's rack. With one rack left, no copy waits for a second.
So a cut of 15 s could end the promise that a reading outlives a rack, and nobody was asked. No spare is now used that would leave all hosts in one rack, and `status` asks for the operator.

## A successor that lost its disk found nobody

Its hosts file listed only machines that had since been replaced. The hosts went on calling it, but under its host's index, which it had forgotten. It waited to the end, and exited with 0.
While nobody answers it, a spare now tries one such packet in each half second against every index, and offers itself to a sender that had the key. One that no host has ever answered exits with 2.

## The random faults

With both fixes, 97 of 98 seeds held on 3 to 12 hosts, through 93 forgotten takeovers. The other (five hosts, two storms, seed 51005) had neither a takeover nor that fault, and the simulation itself was wrong.
It did not notice when a stand-in dropped a surplus copy. So it believed that a fourth copy existed, and destroyed all three within 1.4 s, which no promise covers. It now follows each drop, and its checker no longer counts such copies either.

**Tests.** In `tests/benchmarks/test_cluster_spares.py`, the histories of the copy, the wipe and the snapshot each run twice: with the rule, and with it removed, when the checker must raise.
