# Ground stays open only where a gap of 2 m can be ruled out

Entry: R35

**Problem.** Every bar needed positive evidence: a line that surely parted, or ice that surely gained room. In a field, or in rough flow, each gap raises the error of its neighbours' fits, so nothing is sure and the ground stayed clear.
With gaps of 2.1 m added to staged seasons of 600 stakes (`python -m benchmarks.gaps.rough`), 41 of 431 in fields and 1 of 79 single ones were partly clear, by up to 116 m.

**Tracing them** showed two kinds. At the survey's edge the flow is fitted from one side, and takes up the gap. In ice that shrinks, the links across a gap have hardly grown, and only the unevenness of the flow is left to see.

## Options

All on the same seasons: pieces of the Aletsch and a made-up valley, days 30, 60 and 119. "Kept" is the share of the ground that stakes vouch for which stays clear on sound ice, over four seeds.

| rule | gaps in fields partly clear, of 431 | single, of 79 | Aletsch kept, days 30, 60, 119 | valley kept |
| --- | --- | --- | --- | --- |
| 0.10.0 | 41 | 1 | 95, 72, 43% | 87, 76, 57% |
| all bars 15 m wider | 32 | 1 | 93, 67, 39% | 86, 73, 54% |
| all bars 45 m wider | 11 | 1 | 90, 57, 27% | 82, 67, 47% |
| links that grew 1 m, within 30 m of a bar | 11 | 0 | 93, 65, 35% | 84, 67, 47% |
| links that grew 0.5 m, within 60 m of a bar | 7 | 0 | 89, 52, 24% | 80, 61, 41% |
| **the fit cannot rule out 2 m** (a prototype) | 1 | 0 | 92, 67, 35% | 87, 74, 52% |

An independent tester (a model) had tried other rules on gaps of 1.05 m. Barring every link that grew 0.5 m kept 49, 26 and 9% of the Aletsch, and still left 35 of 532 gaps in fields. Closing wherever the fit cannot rule out **one** metre kept 32% of one piece on day 30.

**The rule.** The sweep in `seam_fit.py` already tries every line. For each that passes within half a spacing of a window's stake, it now adds one error to the jump. If that reaches 1 m, the line's links are barred like a seam's.
One metre stands for two, because a gap among others is fitted as about half its width. The error comes from what the fit leaves, so smooth ice passes and rough ice does not.

## What it took

| step | what showed | change |
| --- | --- | --- |
| the prototype as it was | single noisy readings closed even shear, and a tenth of a traverse | the sum must also pass six errors of the noise alone |
| asking that of the jump, without its error | a corner's gap of 2 m was clear again | ask it of the sum |
| one real gap | it passed for roughness in every window that held it, and left 16,000 m² of the 81,000 that were clear | a gap that explains 70% of the misfit has no other beside it: 26,000 m² |
| fitting again without that gap's links | one more field was left open | dropped |
| a limit of 1.2 m, or 1.4 | 3 to 5 points more of the Aletsch, but 4 or 5 gaps were clear | 1 m |
| forgetting this doubt at the next search | it gained under half a point | it is kept, like any seam, so shear cannot hide a gap by replacing its links |

The closing of narrow lanes between bars stays. Without it, one gap of the 431 and the five gaps of R35 were still partly clear.

## Results

| sound ground kept | day 30 | 60 | 119 |
| --- | --- | --- | --- |
| Aletsch | 95 → 93% | 72 → 67% | 44 → 32% |
| valley | 87 → 86% | 76 → 73% | 60 → 50% |

In the seasons that had a clear gap before, 2 cm of one gap still lay in a speck of 1.4 m² between bars, which no route can enter. The limits were chosen on those seasons.
On four fresh seeds of each ice, on days 60 and 119, none of 326 gaps had any clear part.

Flow that varies by 2 cm a day over 100 m kept 7 to 12% of its ground after 100 days, and now keeps none.

**Still a limit.** A gap in every lane, in ice that shrinks evenly by as much, changes no link at any width (R34). Between 1 and 2 m, rough ice can still hide a gap (R33).

**Tests.** `no_gap_of_2_m_is_clear`, `five_gaps_side_by_side` and `a_traverse_that_only_shears`.
