# Few proven receivers need no doubt

Entry: new

**Problem.** `three-receivers` had an open share of 0.08, though its median error was 0.6 to 1.1 m. Each GPS stake announced a doubt of 1.5 to 24 m, for an error that two others are too weak to rule out. Marks had since ruled such errors out.

**Decision.** A track that its mark has proven, and that has never jumped, carries no doubt for an unseen error or an unchecked turn. It still faces its witnesses, and carries whatever doubt their misfit speaks for. The guards stay for unproven tracks, so no code could be deleted.

| open share, seeds 41 and 42 | before | this alone | with quick first wakes and [links in dispute](../localization/a-corner-in-dispute.md) |
| --- | --- | --- | --- |
| `three-receivers` | 0, 0.19 | 0.67, 0.68 | 0.78, 0.71 |
| `six-neighbours` | about 0.33 | not run | 0.36, 0.43 |

**Is it safe?** The guard had also covered what passes a mark, and jumps that are too small to see. So I put one of three or four receivers off by 3 m from the start, and by 3 or 4.5 m from round 20, in 12 surveys of 35 stakes each. None of the 36 fell under 90% coverage.

## What is not won

- **`six-neighbours`** is 70 to 80% usable after two hours, but under 20% until round 45. Its places start with a deviation of 3 m, and the mesh takes that long to halve it. Its true errors are of that size too, so no guard is to blame.
- **`random-receivers`** was 59% usable in round 40 of seed 41. A third of its stakes stand far beyond all receivers, with errors of 1 to 2 m on each axis that a whole district shares. No honest region of those is usable, so on that seed 0.75 needs more accuracy, and not less slack.

**Tests.** `three_proven_receivers_open_their_ground`, and `a_gps_stake_on_one_link_still_counts`, which was an expected failure.
