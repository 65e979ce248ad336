# Two long paths that agree

Entry: H17, H22

**Found by** a sweep of thin grids with no fault: 1 of 338 fresh surveys. One stake was usable and 15 m off for 86 rounds of 150.

**Cause.** It has five links. Two are 11 and 12 m long, and both fit its reflection in the line of two other peers. There the fifth link, which is clear, takes the blame.
By the data sheet the true side has about 1 chance in 3,000, which the region is meant to hold. Three things hid it:

- The stake tried only its reflection in the line of all its peers.
- The blamed peer had few links, so it doubted its own place. Its link then missed by too little to be a suspect, and no account cleared it.
- A peer on four links had bent 3.6 m towards the wrong side.

**Fix.** With six peers or fewer, a stake tries every crossing of two rings (`bp/flip.py`). A long path costs no more than a wrong source, however long it is,
and a peer on few links may have bent by 1 m. A side that all the links left open stays in the region for 40 rounds.

| tried | misleading stake-rounds |
|---|---|
| before | 86 |
| reflections in the line of each two peers | 73 |
| and the heavy tail, and bent peers | 70: a reflection in the bent line fell 5 m short, and the blamed peer sometimes followed the stake |
| crossings, and 40 rounds of memory (kept) | 0 |

**Tests.** `test_separation.py` has the five links, and `test_awkward_ground.py` the survey.

**Cost.** Eight other thin grids had an open share of 0.647, against 0.653.

## Crowds whose frames collide

Their misleading stakes [were traced](../faults/doubt-that-only-links-clear.md#still-wrong) to the same thing: a path blocked by 10 m or more, among three to six links that nearly all fit the wrong place.
I could not show it there again. Release 0.7.0 has no misleading stake on seed 114 or 411, nor in 15 runs of seeds 412 to 416, and nor has the new code in those 19 runs.
So `tests/benchmarks/test_colliding_crowd.py` only guards the case: it passes without the fix too. A side over 27 m away is still left to the patch and the anchors.

A later try drew 24 more crowds (seeds 7101 to 7124, eight for each of three orders of wipe). None had a misleading stake, no usable stake was over 3.7 m off, and the worst round covered 98.5%.
