# Mirrors behind a neck

## Problem

A strip between two GPS stakes is easy: the landmark fit has two images, and both are published. A spur behind a collinear
neck gets no vectors, because its patches cannot be aligned across the neck. It is placed stake by stake from the neighbours'
rings, and must carry two modes all the way. All figures are from `python -m benchmarks.defences ridge-small`.

## Attempts

| rule | result |
| --- | --- |
| Drop a peak that is e⁻⁷ less likely | The spur chose a side by noise: coverage 56%, and 8% in its worst round. |
| Drop a peak only for gross misses (ranges widened by 2.7 m) | Two modes. But one lying stake flipped all 53 distinct stakes, on two seeds of three. |
| Near peers with two modes, forgive one or two peers' word | No flips, but spurious peaks stalled the growth: lobes of 500 to 700 m. |
| The same, stopping once two peaks are found | Growth resumed, and so did the flips. |
| Never go to one mode while most peers have two | Stakes kept two modes, *both on the wrong side*: 13% held both images on one seed with no liar. |
| Add a margin of a fifth of the road to GPS | Still 36%, and no lobe was tight. |
| **Make the second mode by reflection** | Without a liar, `honest` held on all six seeds. No stake was ever on the wrong side alone, with a liar or without. |

I kept tuning thresholds for four attempts before plotting the modes. The plot showed the real fault: a stake 7 m off the axis
merges its modes and settles on one side, and the stakes beyond it, with only two or three placed peers, find two peaks that are
a local flip and not the two worlds.

## Choice

Weighing the two sides can always be lost, by luck or by one confident peer. So they are no longer weighed. A peer's two modes
define the mirror; a stake takes its best peak and reflects it. If the best peak is right in either world, the truth is held.
Only GPS evidence, a road too short or a vector of the wrong length, removes a side. One mode may rest on the neighbours' word
for just two hops from a confirmed stake.

A neck also buckles under range noise, and the linearised particles then think it stiffer than it is: errors of 11 and 30 m
against reaches of 12 and 15 m. Variance behind a neck is multiplied by 4.

With a liar, the reflected spur still bent and lost coverage on three seeds of four. A lone peer that claims one side off the axis
is now not heard, and a piece that comes out of a long ambiguity stays wide until landmarks confirm it. That is honest, and costs
the spur its usability: see [defence-against-mirrors.md](defence-against-mirrors.md).

## Not built

Neck stakes could act as landmarks, so that the spur's own patches carry it rigidly. Their baseline is some 30 m with errors of
2.5 m, so the lobes would be long arcs. Even the central solve has a reach of 39 m on the full spur.
