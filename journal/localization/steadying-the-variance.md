# Sixteen particles misjudge their own variance

## Problem

With 6 neighbours, seeds 401 to 460 of `sparse-6` gave two runs under the goal of 85% usable, one at it, and one that broke `honest` (438, coverage 87%).
I printed the parts of each stake's variance. In the closed ground of seed 408 the particles claimed 1.7 m where the error was 1.2 m. In the uncovered end of 438 they
claimed 1.25 m where it was 5.8 m. Both are whole districts, because neighbours share their particles as they share their error. A variance from 16 samples is a third off by chance.

Seed 438 had a second cause. Its corner GPS stake missed the others' guess by 14 m, and was rightly doubted for a blocked path. But the mesh there was bent too,
and throwing the anchor out also threw out the only sign of that.

## First guess: let GPS bend the mesh (commit 680d3b8)

[An earlier entry](sparse-surveys.md#what-is-left) named this as the one large step not tried. Each GPS stake pulled with the part of its residual that no shift, turn or scale explains.

| | as it was | with the pull | with twice the pull, sooner |
| --- | --- | --- | --- |
| 14 hard seeds: final error (m) | 1.43 | 1.33 | 1.35 |
| usable of the centrally placed / runs under 85% | 88.4% / 2 | 89.3% / 3 | 88.4% / 3 |
| seed 438 | breaks `honest` | breaks it | one run breaks a promise, at 89.7% coverage |
| 28 of `storm-small`: final error (m) / break `recovery` | 0.53 / 3 | 0.51 / 4 (from round 8, with half of an anchor's looseness) | |

It takes 4% to 7% off the error and mends nothing that fails. It also bends the mesh to a bad anchor until the miss is gone, so that nobody doubts it. I left it out.

## Better variances, offline

I saved every stake's particles and anchors at three rounds of 56 sparse runs, and of up to 10 each of four other kinds, and fitted variances to the real errors by Student-t likelihood.

| `sparse-6`, 56 runs | usable of the centrally placed: mean, four worst | uncovered, two worst snapshots |
| --- | --- | --- |
| particles alone | 92.8%; 82, 82, 84, 85 | 11.8%, 8.8% |
| mixed with a variogram of fixed slope | 95.7%; 86, 90, 91, 91 | 9.5%, 8.8% |
| mixed with the kriging's own variance, as a round term | 95.3%; 85, 90, 90, 90 | 12.2%, 9.8% |
| the same, keeping the cloud's shape, and with the stake's own links | 95.2%; 85, 89, 90, 90 | 12.2%, 9.8% |
| and a tenth of the square of the move that a doubted anchor was denied | 95.0%; 79, 89, 89, 90 | 10.0%, 5.0% |
| **and a fifth of it** | 94.7%; 73, 88, 89, 90 | 5.2%, 4.5% |

- The fixed slope fits best, but it belongs to one size and density of survey.
- A round term cost traverses much of their likelihood and multiplied their uncovered stakes by three, since their error really is flat. So a cloud keeps 40% of its ovalness if it is nearly round, and 85% if it is flat.
- The doubted anchor's term closes ground in one run of 56, which then misses 85%. I took that over a breach of `honest`.

| the kept rule, offline | usable, before / after | median reach (m) | uncovered |
| --- | --- | --- | --- |
| 6 neighbours | 66.9% / 72.1% | 4.99 / 4.89 | 0.35% / 0.27% |
| 8 neighbours | 91.5% / 93.3% | 3.29 / 3.22 | 0.05% / 0.03% |
| 12 neighbours | 98.3% / 98.5% | 2.61 / 2.65 | 0.02% / 0.02% |
| 2,000 stakes, 6 random receivers | 80.8% / 85.0% | 3.43 / 3.22 | 0.04% / 0.03% |
| traverses | 43.8% / 47.9% | 4.30 / 4.30 | 0.03% / **0.09%** |

## With real stakes

The snapshots began at round 25, and missed something. In rounds 6 to 12 few anchors are known, so the kriging expects far more than the landmarks leave. Allowed up to twice the particles' variance,
that cost 0.6 of a round of open ground. Limited to 1.3 times, it costs 0.1.

Seed 438 now has 97% coverage at worst, and the six other hard seeds that I ran end 87% to 98% usable. [The benchmarks](../project/figures-of-0.6.0.md#the-world-as-it-is) have the fresh seeds.

| seeds 801 to 856, with all else that changed in the release | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| usable of the centrally placed / runs under 85% | 94.3% / 3 | 96.3% / 1 |
| open share | 0.458 | 0.511 |
| usable but uncovered stake-rounds, a run | 145 | 119 |
| break `honest` | 0 | 1 |

The breach is seed 854, whose worst coverage went from 90.2% to 89.7%. So the worst tail is no better, and I have not traced it.
