# A width is the sum of what was measured between moves

Entry: page-4, page-7, page-8, page-9, R40, R41

**Found by** an independent tester (a model), for the third release running. With both banks set back 8 m, a crevasse of 2.7 m read 6.85 m, and 23 m on one day. With three stakes set back it read 12.7 m. A still one was "closing" after a row was moved towards it.

Each earlier fix had taught the list one more shape of move. So `python -m benchmarks.replanting` now draws layouts, crevasses and moves at random. On 0.10.0, 41 of its first 140 answers after a move were over a metre off.

## Causes

1. **A move was known by its shape.** A block had to have its grown links on one side and its shrunk ones on the other. Two rows that are set back have them on both sides, so they were a sure gap.
2. **A suspected gap was added to the crevasse that it lay in.** Its interval began at 0, but its value became part of a measured width.
3. **Lines were fitted through what was left.** Links that changed by too little to be cut carried the move into widths and rates, and old holes' slopes outweighed the new.
4. **A jump was for good.** One that was listed before the shortened links had been read again was never taken back.
5. **A rate was a mean over ten days** until a change was sure, so a crevasse that had stopped was `opening` (R41).

## The model

- **A move is what no one gap could do.** All links across a gap that run one way change alike, however its banks slide. So the shortened links lie in one fan of directions. If three steps and an eighth of all the change fit no such fan, stakes moved. That replaces the test of the two kinds' places.
- Steps among mostly new holes are holes too. And for one crevasse, a change that shortens links within a bank is never its own.
- **`legs.py` finds when a quarter or more of the links across changed holes.** Each leg is measured from its own readings alone. What lies between legs is left out of the value, counted in `unmeasured_s`, and allowed for at the interval's top. The bridging by pace, with its three constants, is deleted.
- A rate comes from the last leg only. It is that of the last three days unless those confirm the longer mean, and until there is one the list says so.
- A suspected gap is listed by itself. Each jump is judged again at every listing.

## Results

After the first two steps below, ten fresh seeds gave 350 answers after a move. Eight were over a metre off, eight intervals missed the width, four states were wrong, and four answers had a false line.
Tracing those gave the last two steps. The five hardest kinds of move were then run again, so these seeds are no longer fresh:

| of 50 answers | a metre off | width outside | rate outside | wrong state | false line |
| --- | --- | --- | --- | --- | --- |
| both banks | 0 | 0 | 0 | 0 | 0 |
| a few | 0 | 0 | 2 | 2 | 0 |
| a row | 1 | 1 | 1 | 1 | 0 |
| a group | 0 | 0 | 0 | 0 | 0 |
| each its own way | 2 | 0 | 2 | 1 | 0 |

The find page-4 is right on seeds 1 to 3.

In the tester's three cases, run with real stakes, the widths on the last day are 2.51 m (2.11 to 3.52) and 2.33 m (1.95 to 3.11) for 2.7, and 1.32 m (1.00 to 2.04), `open`, for 1.5. Those figures are from before the last three steps below.

| step | gain |
| --- | --- |
| the fan, the legs, and suspected gaps apart | answers a metre off fell from 41 to 1 of 140, and wrong states from 18 to 2 |
| readings after a cut belong to the new hole, though its stake has no place yet | less time is missing |
| the newest readings after a move are not dropped as wild | a sure 12.9 m for 1.0, for one day, on a fresh seed |
| a leg ends when a quarter of the links are cut, not half; shortening within a bank | two more fresh seeds, 1.1 to 2.3 m off |

## Costs, and what is left

- The value reads low by what opened during the move: 0.25 to 3 days' worth with daily means.
- A row that is set back along a crevasse gives a second, `suspected` line. The ice could have done it.
- A slow crevasse is more often `open` than `opening`, since three days may not show 2 cm a day.
- A move of under about 1.5 m is lost in the noise of single readings, until several have been taken. For a day, one such row made a crevasse of 2.1 m read 0.04 m and `closing`.
- A whole bank that is moved outwards has the readings of a gap.
- **Not built:** one table of changes for `steps`, `stepped`, `leaps`, `pauses` and `holes`. The inventory has one, but the bars keep their own, lower thresholds, and merging them would have changed what is barred.

## The bar after a winter stays wide

`replanted_after_a_winter` once asked that stakes which come back on the ice's old course shrink the bar to 1.2 times its size before the winter. `reset_to_where_the_old_speed_would_have_had_them` builds the same record, but for the outage's length.
There the ice went 1.85 times as fast and a crew set the stakes back, so the crevasse is 102 m from where the old limit would put it. No list can pass both, and a hazard that is shown clear is the worse fault. So the wide bar stays, until a crew inspects it.

**Tests.** In `tests/field/crevasses/test_figures.py`: `a_move_beside_a_crevasse`, `only_the_newest_readings`, `how_long_it_went_unmeasured` and `three_days_ago`.
