# A brink was a measured crevasse

Entry: R43

**Cause.** Ranges are slant. Where ice keeps its horizontal speed from a slope of 5 degrees onto one of 25, each link across the brink grows by a tenth of that speed, as it would across a gap.
[Live altimeters](../faults/live-altimeters-by-default.md) mend the stakes' places, but the record has no altitudes.

**Fix.** It does show slopes, since a link on one reads longer than the distance between its stakes' places. `crevasses/brinks.py` takes the median of that excess on each side of a line.
If the two differ by 3.5 errors, and at the speed bound could give half of the line's rate, the line is `suspected`. It is barred as before, since real crevasses open at brinks too.

| staged, three seeds each, listed on days 3, 6, 12 and 20 | lines | still measured |
| --- | --- | --- |
| onto 25 degrees at 2.9 m a day | 9 | 0 |
| onto 15 degrees at 2 m a day | 7 | 1 |
| onto 10 degrees at 2 m a day | 5 | 3, of 0.1 to 0.2 m |
| a true crevasse on an even slope | 9 | 9 |

**The second fix turns the question round.** A second reader (a model) pointed out that a line which is only `suspected` closes the same ground. So a line is now measured only if a brink is ruled out, in one of two ways.
Either the greatest difference of slope that its links allow (three errors), at the speed that its stakes really have, gives under half its rate. Or its two front rows' places have parted by three errors since the first search.

| staged, on days 12 and 30 | lines | measured, with the slopes allowed one error | with three, and the places' error taken from their scatter | the same on fresh seeds |
| --- | --- | --- | --- | --- |
| brinks of 10 to 25 degrees | 48 lists | 9 | 0 | 0 of 32 lists |
| true crevasses of 0.3 to 0.6 m, opening by 1.5 to 3% of the ice's speed | 18 | 18 | 1 | 0 of 12 |
| the same at 0.8 to 1.5 m | 12 | 12 | 7 | 2 of 12 |

**The cost is the last two rows.** Such a crevasse is listed, barred and given its right value, but its interval starts at 0. Staged places are off by 0.8 m in each axis, afresh at each search, and real ones by about 0.3 m, so real surveys should lose less. That is not measured.
The stakes' own altitudes in the record would settle a brink at once, and are the better design. With fixed altitudes the places part at a brink too, and nothing can tell.

**The third fix is for fixed altitudes.** Their places follow the slant ranges, so they part at a brink, and their links show only the slopes on which they were planted. Both tests above were blind there, and called a brink measured.
Such a line is now measured only if the data sheet's steepest slope could not give half its rate, at the speed that its stakes have. Ice that is stated to be level is judged as before.
At the usual 30 degrees, a gap that opens by under 31% of the ice's speed stays `suspected` for good. It has the same value and the same bar, so no more ground is closed.
With live altimeters too, a bank with no link square to the line used to rule a brink out. It now allows for that steepest slope.

**What ranges alone cannot tell.** From 5 to 10 degrees, a link reads 1.2% longer. That is 0.5 m, as much as its own bias, so a few links do not show it. And a surface that really stretches between two rows has the ranges of a gap (R39).
`icestake crevasses` now says that under every list.

| option | |
| --- | --- |
| Ask that the stakes' places part too | They are good to 0.3 m, so no crevasse under about 0.8 m could be called measured. Built, but only where the slopes leave doubt. |
| Use the elevation model | Many surveys have none. Not built. |

**Tests.** `test_a_line_on_a_brink_is_only_suspected`, `test_with_fixed_altitudes_a_line_is_measured_only_if_no_brink_could_give_it` and `test_a_crevasse_on_an_even_slope_is_measured_once_its_stakes_places_have_parted`.
