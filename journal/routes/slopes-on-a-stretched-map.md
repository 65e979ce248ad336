# Slopes were judged in the map's metres

Entry: new

**Found by** an independent tester (a model), as a lead: in EPSG:3413 at 60.5 degrees north, a route crossed 25.7 degrees against a limit of 25.

**Cause.** That map is 4% longer than the ground there, and the rise was divided by the map's distance.

**Fix.** The limit is converted with the largest scale at the corners of the outline, for `plan` and routes alike.

**Test.** `tests/field/plan/test_terrain.py::test_a_slope_is_judged_on_the_ground_and_not_on_a_stretched_map`.
