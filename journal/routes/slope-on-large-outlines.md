# Routes crossed 40-degree ice on a large outline

Entry: G6

**Found by** an independent tester (a model). With an outline of 82 km², a step of 40 degrees and 20 m read as 21.9 degrees, and the route went straight over it.

**Cause.** The grid's cells were sized by the whole outline, 19 m there, and slope was a central difference over two of them, from a raster thinned to 1,000 cells.

**Fix.** `field/plan/slope.py` samples every 10 m, in tiles of 1 km wherever stakes have stood, and reads the raster for each tile.
Ice in no tile is of unknown slope. A file that covers the stakes and not the whole outline is no longer refused.

**A second fault.** Even at 10 m, a central difference sees as little as three quarters of a 20 m slope, so 30 degrees could read as 23.
Slope is now taken between four neighbouring cells, and any 20 m slope has such a square on it.

A tester found that a handheld then barred level ice beyond its own host's stakes. Its map now adds tiles for all the ground that it hears of.

**Cost.** Steep steps of 10 m are barred too. A plan from 0.7.0 keeps its coarse `elevation.tif`, so plan again.

**Test:** `test_a_slope_of_20_m_is_judged_on_any_outline` in `tests/field/plan/test_terrain.py`.
