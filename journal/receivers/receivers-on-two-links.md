# Receivers on two links, and the mesh's word on a fix

**The problem.** `four-corners` opened 0.14, at a true error of 1 m. Its receivers hang on two to five links, and each kept a doubt of 3 to 6 m for good. The mesh should have cleared them, and never spoke.

## Causes

Each row adds to those above. Cells are medians over six or eight seeds, on which I chose the changes.

| change | open share | usable at the end |
| --- | --- | --- |
| A tie is a witness without its allowance for blocked links, which would be a second fault. A short mesh relaxes as the square of its hops. No bend within 3.5 radio ranges | 0.21 | 0.32 |
| **A doubted fix joins the mesh on short radios too.** A mode had to be narrower than a quarter of the radio's range, so at 30 m the doubt kept out the only witness that could end it | 0.65 | 0.90 |
| The bend is back, by the particles' own variance | 0.62 | 0.83 |

Sixteen fresh seeds open 0.59 and end 0.87 usable, against 0.12 and 0.18 at f6abb436. Five of them open under a third, as when a corner gets no baseline. With a corner 4 to 9 m off across the survey, none of 16 fresh runs missed.
**The target of 0.90 is missed.** The log's links come in until round 14, and the mesh clears the fixes in rounds 25 to 40.

Sixteen random layouts of 28 stakes on 23 × 65 m open 0.88, and end 0.99 usable. Of 40 with shorter links, 18% of them blocked, about a quarter stay closed: their patches fail, so no baseline crosses them.
One of those 40 bent by 3 m, and covered 89% without any bend. So the bend stayed. At twice the particles' variance, `four-corners` fell to 0.45.

## Two misses among four

Both are surveys of 110 stakes, with a receiver 7.5 m off in the direction that a central solve checks least. Both missed before these changes too.

| coverage | cause | now |
| --- | --- | --- |
| 84% from round 49 | The mesh came to show the error, but could only lower a doubt | It may raise one. Eight sound surveys lost nothing |
| 80% from round 61 | The fourth receiver had no baseline. The mesh showed part of the error, too little to count, and cleared the fix down to a fixed floor of 1.4 m | Among three, regions reach two deviations beyond what the mesh shows. The floor is gone |

At 1.5 deviations the second covered 86%. Two cost `three-receivers` about 0.06. With all changes, six fresh seeds of it open a mean of 0.19 and a median of 0.11, against 0.22 for both at f6abb436. None of 16 fresh such surveys among three missed, nor of 12 among four.

## What gained little or nothing

**A receiver's unseen fault, carried apart.** I built it: a byte in the beacon, no doubt in the particles, and a region of at least K × doubt × the fix's weight. I replayed 24 forms on about 100 recorded runs.

| form | sound surveys of three: open share, usable in round 55 | faulty runs under 90% |
| --- | --- | --- |
| as a variance (kept) | 0.20, 0.42 | 1 of the 5 hardest |
| no allowance | 0.61, 0.82 | 32 |
| K = 2, the weight of a similarity fit | 0.35, 0.67 | 7 |
| K = 3, the same | 0.22, 0.56 | 3 |
| K = 3, the largest of three weights | 0.18, 0.49 | 1 |

That is the curve of [a-receivers-doubt-as-a-bound.md](a-receivers-doubt-as-a-bound.md) again. The doubt in the particles traces how much of a fix's error the mesh still has, which no weight does. So **three receivers stay far from 0.70**.

- The swing beyond the anchors no longer multiplies a fix's doubt. With a cap on the unsettled doubt, which I dropped, that gave `three-receivers` 0.02.
- Letting a slow start's first held tie point out early gained nothing.
- In about one layout of three receivers in five, one hangs on a single link and gets no baseline. Those surveys keep two lobes.

**Tests.** `test_four_sound_receivers...` and `test_regions_go_on_holding_an_error...`, in `tests/stake/gnss/test_bad_receivers.py`.
