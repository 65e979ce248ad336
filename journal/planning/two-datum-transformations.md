# One survey could get two datum transformations

Entry: new

**Found by** an independent tester (a model), as a suspicion from the code. Along a meridian in EPSG:3003 the projected position
jumps by 81 m at 47.1 degrees north, and in EPSG:23032 by 1 to 3 m at five places.

**Cause.** PROJ picks a datum transformation for each point, by area of use. Receivers on two sides of such a border disagreed.

**Fix.** `world/datum.py` takes the transformation that PROJ picks in the middle of the survey's box, for all points.

**Test:** `test_one_datum_transformation_serves_the_whole_survey` in `tests/engines/device/test_devices.py`.
