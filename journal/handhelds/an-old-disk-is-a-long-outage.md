# An old disk is a long outage

Entry: R23

**Problem.** [An independent tester (a model)](../checking/a-test-before-0.11.0.md) sent both banks of a gap back to copies of their disks that were older than the links across it. Handhelds and the office showed the gap as clear for good.

**Cause.** A stake doubted its links only if its disk was *empty*. But what hides a gap is a link that both its ends have forgotten, whatever else their disks hold.

**Design.** A stake cannot tell an old copy from a power cut that began when the copy was taken, so it does not try. At each boot it notes a *hole*, from the last time that its disk knows of until now. An empty disk is a hole with no beginning.
A link whose first reading comes after a hole is in doubt, until its history comes back or its far end says that it had no hole then.

- A stake names a hole to the office only once it has a link in doubt. The office then bars the ground between two such stakes, [as after a wipe](../office/a-wiped-districts-gap-was-clear.md). So an ordinary power cut, after which the same links go on, says nothing and sends nothing.
- It is *blind*, and hedges its ground for handhelds, if two links and a fifth of all are in doubt. One is enough if it leads *outward*: into an empty sector of over 120° between the older links, and 30° from both its sides.
- A blind stake asks its neighbours since when their disks are whole, at gaps that double. That clears a lone outage, and stakes that were planted alongside afterwards.
- Holes are kept in a list, so a later power cut does not cure a blind stake.

## What I tried

| rule | result |
| --- | --- |
| Any restart is a wipe (the patch that this replaces) | Not run again. It names every restart to the office, and each restart overwrites the time of the last, so a power cut would have cured a blind stake. |
| Holes, with links only counted | The three finds were mended. But a stake in a crowd keeps changing its peers. After a power cut of all 60, 31 and 26 named it in two runs, and the office had 0.4 and 0.6 ha of 2.7 after 150 rounds. In the second, three stakes were blind for good and the handheld showed nothing. |
| In a crowd, only outward links count | None named it in the same two runs, and the first had the same maps as without the fix. A forgotten gap through a crowd still left ten stakes blind. |
| Two outward links make a stake blind | A gap of 28 m leaves each stake one link across. Only two were blind, and the handheld showed up to 45 m of the gap. With one link, eight were, and it showed none. |
| A hole ends after a day | A bank that has been moved by 33 m had no place, and so no bearings, when the run ended. A hole now waits until its new peers have been placed. |

Two of my three first small tests showed no gap without the fix: with all 32 stakes restored, the office had next to no ground for as long as they ran. The tests are therefore the tester's own three surveys, cut short.

## Results

The three finds, each on its own seed and on 7101 and 7102, were run before the last two rules. Neither handheld showed the gap after the stakes were back, nor did the office once it had heard from them or their leases had ended.
On the final code they were run again on 7601, 7602 and 7603, one each, with the same result.
Nor did any map with the banks' first meeting after the copies, on a random layout, in a crowd, on two surveys on batteries whose frames collide, and with gaps of 18, 24, 28 and 33 m. Those are one run each.

**A power cut** of all stakes for 30 rounds, from round 90, with their disks kept. Each cell is the clear hectares 20, 60 and 150 rounds after it, on seed 1.

| ground | office, before | office, now | handheld, before | handheld, now |
| --- | --- | --- | --- | --- |
| 40 stakes, 50 m apart | 6.9, 7.2, 7.6 | the same | 0.0, 5.5, 5.6 | the same |
| 50 at random | 5.2, 5.2, 5.2 | 4.8, 5.2, 5.2 | 0.1, 2.3, 3.3 | the same |
| 60, 22 m apart | 0.1, 2.4, 2.7 | the same | 0.0, 0.2, 1.0 | the same |

In three more such runs, on seeds 7401 to 7403, no stake was blind. One, two and six named the outage, each for one new link. With six, the office had 4.0 to 5.5 ha until the readings came, and 6.5 from the 90th round on.

## What is left

- **A hole of ten minutes or less is ignored.** Otherwise a reboot of a whole district while its links are first being read would close it until an inspection. So a copy that is under ten minutes old when it boots can hide a gap, if that opens across links which are younger still.
  I called that a limit. A second reader (a model) forced it with holes of 521 to 562 s, and closing the ground would avoid it, so it is [a known issue](../../docs/known-issues.md#copies-of-disks-that-are-under-ten-minutes-old).
  `benchmarks/tradeoffs/patches/every-hole-counts.patch` mends that run. But after a reboot of all 40 stakes in round 1, the handheld then has 0.3 ha for 5.5 and the office 5.3 for 7.6, in round 152. With 50 at random and round 2, they have 2.9 for 2.7 and 4.3 for 5.2. It was not run against the tests.
  It may be enough to count a brief hole only by its outward links, and only on a stake that had been usable before it. That is not built.
- A longer outage of a district at such a time does close it, since nothing can tell it from old disks. So does one within a day before two halves first meet, if both were off.
- A gap that no frame or range has crossed since the copies were taken has no link in doubt. It is like one that opened before a link's first range.
- I did not run the scoreboard. A survey without an outage of over ten minutes sends the same frames, unless a stake takes its neighbours' time.

**Tests.** `tests/office/test_old_disks.py` and `tests/stake/integrity/test_amnesia.py`.
