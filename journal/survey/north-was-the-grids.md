# "North" was the grid's, which can be south

Entry: outside-31

**Found by** an independent tester (a model).

**How it showed.** At McMurdo, in EPSG:3031, a briefing said "80 m further north" of a place on a true bearing of 187°.

**Cause.** The briefing, the handheld's warnings and a mark's misfit each had a table of compass points, and each took y for north. So did the printed maps' arrow.

**Fix.** `world/compass.py` gives all four their bearing, from the geodesic between two points a metre apart. That needs no rule for the sign of the meridians' convergence.
The report's strain axes stay in the grid, and say so.

**Test.** `tests/world/test_compass.py`, in two polar grids and two others.
