# The tail of the regions, and a storm's scar

**Problem.** The full run of the main job (seed 145730, at 47a19408) called one handheld unsafe, missed `recovery` by 6 cm, and ended 82% usable where it had been 96%. All figures here are from its record, at every fifth round.

## Why it stayed closed

| cause of an unusable region | round 115 | round 300 | round 420 | round 480 |
| --- | --- | --- | --- | --- |
| `adrift` | none among the commonest | 1,226 | 1,279 | 1,454 |
| `particles` | 152 | 186 | 428 | 483 |
| `mirror`, on the ridge that is built to be ambiguous | 295 | 295 | 304 | 296 |

No monitor of receivers or slips held it closed. The stakes that were `adrift` stood in discs round the gateways, whose cargo had starved the beacons. Of those with `particles` in round 480, 336 were in the storm's district.

## Why it missed `recovery`

In round 420 the median error was 1.21 m, against a limit of 1.14. Among the usable stakes it was 1.13, so the closed ones made the breach.
The offset that all stakes shared had grown from 0.61 to 0.78 m, as [the receivers' shared error](../receivers/a-shared-error-moved-the-whole-survey.md) can make it, while the error about that offset went from 0.83 to 0.86 m.

The storm's district has a scar besides. Its stakes trailed their ice by 0.45 m before the storm and by 0.9 m two hours after it, while its receivers trailed by 0.1 m. The slow margins were ahead.
So the mesh had not caught up with four hours of shear. Three gateways stood in or beside that district, and I could not tell their part from the estimator's.

## Why a handheld was unsafe

A handheld may have 1 stake-round in 1,000 outside its region. Of all usable ones, 0.036% were outside, by 4% of the semi-axis at the median and by 28% at most. That is under the limit, but neighbours miss together.
The handheld's three stakes stood at the storm's rim, beyond the only live receiver near by, which was itself 1.7 m off. Most other misses were in the fast core of the district that trailed.

A second survey (1,300 stakes, seed 901) had an unsafe handheld too. There a corner of the mesh drifted 3 m off from round 100 on, 300 to 500 m from a receiver that was right. Why it drifted is not traced.

I drew 2,000 discs of 500 m for half an hour each, and scaled every region in the record. A disc counts all its usable stakes, so it is not quite a handheld's clear ground.

| semi-axes times | full run: usable | discs over the limit | seed 901: usable | discs over the limit |
| --- | --- | --- | --- | --- |
| 1 | 0.876 | 5.0% | 0.895 | 10.8% |
| 1.05 | 0.864 | 3.0% | 0.868 | 5.2% |
| 1.1 | 0.848 | 1.5% | 0.829 | 1.5% |
| 1.15 | 0.828 | 0.5% | 0.773 | 0 |
| 1.3 | 0.734 | 0 | 0.492 | 0 |

**Decision.** Regions are unchanged, and the bug stays open. Widening them all would close 3 to 12 points of the ground, and in both records most misses came after the gateways had begun to starve the survey.
That starving was then mended. In three surveys of 300 stakes with a gateway, the share outside was 0.009, 0 and 0.170% before, and 0, 0 and 0.024% after. That is a hint, and no proof.

One hole that I saw in the code is not weighed: `leverage_beyond` counts a silent receiver as an anchor, so a storm's rim gets no allowance for lying beyond its live ones.
