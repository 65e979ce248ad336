# Baselines from before a partition

Entry: new

An independent tester (a model) let two halves of a survey slide past each other during a partition. With one receiver on the far side, that side jumped 21 m out of its regions when the partition healed.
With five on each side and 60 m of slide, two thirds of the survey closed for 90 rounds.

## The jump

The tie points were suspected, but the images jumped first. While a receiver is silent, its fix allows for all that the ice could do. Its first fresh fix ended that allowance, though the baseline to it was a week old.
So five sharp and wrong baselines outvoted the one that was right.

For 30 rounds after a receiver returns, a baseline from before now takes that allowance over (`bootstrap/returns.py`). The tester's two surveys keep 97.5% coverage or more in the sim. `tests/stake/bp/test_meshes.py` has one with hourly rounds: 75% before, and 100%.

## The closing, which is half mended

The halves of the mesh differ by the slide, and relaxation takes 100 rounds to undo that. Meanwhile the tie points disagree, and widen everyone. The images are right after 15 rounds.
So from then until round 150, a mode is no wider than its image and its distance from that. The tester's survey is then all usable again, and a smaller one 84 to 100%, against 56%.

The median error is still above its old level at round 60, so `recovery` is missed. A test of that is expected to fail.

Giving one half a new era, so that it goes over to the other, was not built. Each half still holds the other's old tie points, so at the seam their shifts agree, and nothing says which is to yield or how far.
