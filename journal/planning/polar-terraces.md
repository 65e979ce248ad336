# An Arctic DEM in degrees was read as terraces

Entry: new

**Found by** an independent tester (a model), on real processes.

**How it showed.** At 80 N a grid of 3 seconds has cells of 16 by 93 m. A quarter of a 35-degree plane was clear ground, and `route` ran along it. At 78 N, 59% of a 20-degree plane was barred.

**Cause.** A height was that of a plane through the 8 nearest cells. Those lay in one row, so the plane was level across it.

**Fix.** Where the nearest samples lie in a row, the value comes from the Delaunay triangle that holds the point. That serves tables with rows far apart too, and the stakes' altitudes and speeds.

**Test.** `tests/field/plan/test_terrain.py::test_a_polar_grid_of_degrees_keeps_its_slope`.
