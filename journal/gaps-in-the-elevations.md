# Routes crossed declared gaps in the elevations

Entry: G7

**Found by** an independent tester (a model): a route ran 60 m through a void of 60 by 180 m in a raster of 30 m cells.

**Cause.** A point counted as in a gap only two cells from any value, which suits a stake's altitude. For slope, voids up to four cells wide were filled smoothly and judged gentle.

**Fix.** For slope, a point has no elevation if the file's nearest cell has none. A raster gets a rim of empty cells, so the same holds beyond its edge.

A tester found two more. A table that is a regular grid may leave its empty rows out, which now counts as a gap. And the tiles had brought a new fault:
a tile that held nothing but undeclared zeros had no cliff to show them as a fill, and was level ice. Such a tile now has no elevation.

**Not done.** Barring every 10 m cell that holds any empty cell of a finer raster would close all ground under a speckled lidar model. A void under 10 m wide can still pass.

**Tests:** `test_a_declared_gap_is_not_clear_and_a_plan_keeps_it_so` and the one after it in `tests/field/plan/test_terrain.py`.
