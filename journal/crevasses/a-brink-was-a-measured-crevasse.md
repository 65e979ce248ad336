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

**What no ranges can tell.** From 5 to 10 degrees, a link reads 1.2% longer. That is 0.5 m, as much as its own bias, so a few links do not show it. And a surface that really stretches between two rows has the ranges of a gap (R39).
`icestake crevasses` now says that under every list.

| option | |
| --- | --- |
| Ask that the stakes' places part too | They are good to 0.3 m, so no crevasse under about 0.8 m could be called measured. Not built. |
| Use the elevation model | Many surveys have none. Not built. |

**Tests.** `test_a_line_on_a_brink_is_only_suspected` and `test_a_crevasse_on_an_even_slope_is_measured`.
