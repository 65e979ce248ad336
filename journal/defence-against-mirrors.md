# The defence against mirrors, off and on

## Problem

A strip between two GPS stakes, and a spur behind a straight neck, fit their ranges equally well on either side of a line.
A stake that picks a side is wrong half the time, by hundreds of metres, and its confidence can spread.

## Options

*Off* keeps only the best mode. *On* keeps both until GPS evidence decides. *With liars* adds one stake in each part that
sends a confirmed belief 0.3 m wide, at its own mirror image, in every round. Stakes within 40 m of their image are left out.
A lobe counts as tight if its semi-axis is at most a quarter of the distance between the images.

`python -m benchmarks.defences ridge-small --seed 1` at beedce4:

| | off | on | with liars |
| --- | --- | --- | --- |
| `honest` | **broken** | holds | holds |
| both images held in the worst round: strip, spur | **0%, 0%** | 100%, 100% | 100%, 100% |
| stakes ever on the wrong side alone: strip of 52, spur of 53 | **52**, 0 | 0, 0 | 0, 0 |
| two tight lobes: strip, spur | **0%, 0%** | 100%, **0%** | 100%, **36%** |
| median semi-axis: strip, spur | 11, 44 m | 7.4, 702 m | 7.4, 65 m |
| median rounds for the true side to win: strip, spur | 5, 1 | 4, 4 | 4, 8 |
| stakes later than 30 rounds + 1.5 a hop | 0, 0 | 0, 0 | 0, **3** |
| worst coverage after the planting: strip, spur | **13%**, 100% | 100%, 100% | 100%, 100% |
| usable at the end: strip, spur | 100%, 82% | 100%, 0% | 100%, 0% |
| open share that the glacier loses to the liars | | | none |

## What failed on the way

[Mirrors behind a neck](mirrors-behind-a-neck.md) tells how the spur got its two modes. More seeds then showed these.

| failure | cause | change |
| --- | --- | --- |
| Seed 4, no liar: the spur took one side from round 8. It was the right one, by luck. | Patches on both sides of the neck buckled it alike, by about 1 m, and that passed for a decided mirror. | No alignment on points within 2.5 m of a line. Open share at 6 and 8 neighbours stayed 0.462 and 0.804; on traverses it went from 0.803 to 0.798. |
| The strip's coverage dipped to 73-89% after the planting. | Its mesh starts only when the side is decided. | A margin of 3 m that decays by 6% a round. |
| With a liar, the spur's coverage fell to 13-32% after the planting, on the right side. | It came out bent by 3.5 to 6 m, and had dropped its allowance for the hinge. | It keeps that, and 1.5 m more, until landmarks confirm it. A margin of 2% of the road to GPS, tried first, made more stakes late and left the spur as unusable. |
| With a liar, seeds 5, 7 and 8 still broke `honest`. | The spur folded as it grew past the liar. | A lone peer that claims one side, off the axis, is not heard. |

With all four, every promise held and no round fell under 90% in 12 runs of 12: eight with liars and four without, on eight
seeds. Only seeds 13 and 14 were fresh.

## At 20,000 stakes

One run of `ridge`, seed 7, at beedce4, with the defence on and no liar. **It breaks `honest`**: the spur is covered for 87% of
the run, and 72% of its last 30 rounds. No stake flips and none is usable while ambiguous; the spur is on the right side after
the planting, and too narrow. The allowances above were tried only on a spur of 60.

| | strip | spur |
| --- | --- | --- |
| both images held in the worst round | 100% | 98.6% |
| two tight lobes | 98% | **83%** |
| rounds for the true side to win: median, slowest | 8, 14 | 8, 39 |
| stakes later than 30 rounds + 1.5 a hop | 0 | 0 |
| worst coverage after the planting | 100% | **69%** |
| usable at the end | 6% | 0.3% |

## Choice

Honest before tight. The strip meets every criterion. The small spur never flips, but it misses two: at most about half of its
stakes have tight lobes, and up to 13 of 53 shed the wrong side late because their region is wide. It also ends unusable,
where before these changes seed 1 ended 83% to 97% usable. The tests mark the two as known misses.

The full spur's breach was mended by letting its margin grow with the road to GPS, 3% of it on top of 1.5 m. The same seed then kept all
five promises, with an open share of 0.931.
