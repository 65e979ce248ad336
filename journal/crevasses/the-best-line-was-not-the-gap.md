# In rough flow and in fields, the best line was not the gap

Entry: new

It narrows K4 and K5, and does not settle them.

**Found by** the [campaign](../checking/three-maps-against-true-gaps.md), whose seed 431 left 6 m of a gap clear, and by gaps that were added to staged seasons.

**Cause.** Each [window](no-gap-of-a-metre-is-clear.md) tested only the line that explained most. In rough flow that line may slip or close. And all ice that had stretched by 2% was closed, however smoothly.

**Fix.**

- The line that is tested is the one that has most surely parted by over 0.3 m. It needs 5.5 errors, or 4 where a quarter of the peers have fired. Links that have not changed are left out of its bar.
- Stretched ice stays open if a cubic flow leaves under half of what any field of gaps would. A link crosses a whole number of gaps, which gives scattered stakes a grain. Stakes in rows can hide a field, so their ice still closes.
- A jump's error allows for the errors of links' directions, up to 0.15 m.

## Results

Staged seasons of 600 stakes. Gaps reach 1.05 m two days before the look: single ones of 150 m, and fields of seven, 30 to 75 m apart. They lie at any place and angle, so some are in ice that shrinks.
A gap counts if a route could touch any of it. The thresholds were chosen on these same seasons.

| ice, day | single gaps left open | gaps in fields | sound ground kept |
| --- | --- | --- | --- |
| Aletsch, 30 | 0 → 0 of 20 | 11 → 5 of 42 | 95-100% → 95-99% |
| Aletsch, 60 | 1 → 0 of 22 | 5 → 4 of 35 | 69-85% → 64-78% |
| Aletsch, 119 | 5 → 3 of 42 | 11 → 8 of 42 | 42-62% → **26-45%** |
| valley, 30 | 0 → 0 of 22 | 7 → 3 of 42 | 66-76% → 86-100% |
| valley, 60 | 0 → 0 of 23 | 8 → 6 of 35 | 60-72% → 80-91% |
| valley, 119 | 5 → 2 of 45 | 10 → 9 of 42 | 51-69% → 51-64% |

In flow that varies by 2 cm a day over 100 m, the middle of a gap that took 100 days was clear on 5 of 20 seeds, and now on none.
Ice that shears evenly by 21% gets some false bar on 4 of 20 seeds, where it had 2.

## What failed

- **Telling the Aletsch's roughness from a field.** Beyond any smooth flow, its stretched ice has moved each stake by 7 to 14 cm on day 60, and by 16 to 30 on day 119. A field gives 20 to 30. So its cost rose with the safety.
- **A Gaussian process in place of the cubic.** By one look on the Aletsch's day 119 it closed 47% of the ground and barred 85% of the gaps, against 47% and 82%. In the valley it barred 65%, against 83%.
- **Errors of direction in the links' weights.** The test of smoothness lost its power: the valley kept 65 to 74% on day 60.
- **No cap on those errors.** The valley's day 119 then left 4 single gaps and 11 in fields.
- **4.5 errors** barred 91% on the Aletsch's day 119 by one look, and closed 53% of the ground.

**Tests.** `took_a_season_in_rough_flow`, `between_two_listed_ones` and `stretches_smoothly`. What is left is the expected failure `between_them_shrinks_as_much`.
