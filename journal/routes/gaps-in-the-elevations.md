# Routes crossed declared gaps in the elevations

Entry: G7, G14

**Found by** an independent tester (a model): a route ran 60 m through a void of 60 by 180 m in a raster of 30 m cells.

**Cause.** A point counted as in a gap only two cells from any value, which suits a stake's altitude. For slope, voids up to four cells wide were filled smoothly and judged gentle.

**Fix.** For slope, a point has no elevation if the file's nearest cell has none. A raster gets a rim of empty cells, so the same holds beyond its edge.

A tester found two more. A table that is a regular grid may leave its empty rows out, which now counts as a gap. And the tiles had brought a new fault:
a tile that held nothing but undeclared zeros had no cliff to show them as a fill, and was level ice. Such a tile now has no elevation.

**Slits.** A void under 10 m wide fell between the middles of the 10 m cells, though that is how lidar often shows a crevasse. Barring every cell that holds any empty
one would close all ground under a speckled model. So empty cells are joined with their neighbours, and a void that is 20 m from end to end bars every cell that it crosses.
Five slits of 3 to 5 m by 200 m were all partly clear, and are now barred whole.

**Still open.** A shorter void passes for a speck. Rasters are thinned to cells of 3.4 m, so a slit under 4 m wide can be missed too.

**Tests:** `test_a_declared_gap_is_not_clear_and_a_plan_keeps_it_so` and the three after it in `tests/field/plan/test_terrain.py`. That of a small hole is expected to fail.
