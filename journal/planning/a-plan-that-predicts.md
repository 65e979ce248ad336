# A plan predicts the stakes' own usable share

**Problem.** `plan` counted the stakes whose central reach is under 2.5 m, "at best". For the Aletsch that was 79%, and the stakes of 0.8.0 gave 49%. Finding that out took 35 CPU minutes.

**Data.** I planned 36 surveys of 150 to 400 stakes on random pieces of the Aletsch and the Gorner, at 220 to 540 stakes a square kilometre, with 5 to 8 receivers and a plan's own hardware. The ice was level and still.
Each ran for two hours. I fitted each stake's chance of being usable in the last ten rounds on 24 of them, and kept 12 back.

| the chance depends on | held-back surveys within 10 points | median miss, in points |
|---|---|---|
| whether the central reach is under 2.5 m, as it was | 5 of 12 | 12 |
| the logarithm of that reach | 10 | 4 |
| **that, and the stake's links** | 11 | 2 |
| those, and its neighbours' links | 11 | 2.5 |

Links matter beyond the reach because a stake allows for one of them being blocked, and the central solve knows which is. The twelfth survey was 27 points lower than predicted, and I did not trace it.
A survey of 90 stakes, below the fitted sizes, was 12 points lower. The fit says nothing of fewer than five receivers or of fast ice, and has to be made again when the regions change much.

**A design for 95%.** On a triangular grid the share jumps when the second ring of neighbours comes into range: 84 to 88% at 390 stakes a square kilometre, and 93 to 98% at 430. So a few densities are enough to try.
Each is laid on a piece of at most 1,500 stakes round a typical one, since planning 40,000 again would take minutes.

**Steep ice.** Stakes are laid once to learn where slope matters, and again on the ice that is under the limit. Ice of unknown slope still gets stakes: routes keep off it, but the mesh needs its links.
At first that left 771 of the Aletsch's 20,000 cut off in 175 pockets, so small pockets are left out too. 569 are still cut off, on slivers that are near the rest but too narrow for the grid.
