# Planting more stakes closed a crevasse

Entry: new

**Found by** an independent tester (a model), on real processes. Sixteen stakes were added along a crevasse of 2.2 m. Ten days later it was "closed, 0.01 m", and a route crossed it.

**Cause.** The opening was measured from the time by which a quarter of the links across had been read. Over three quarters were new, so that time moved past the opening.

**Fix.** If two or more links were read a whole interval sooner, the measure starts with them. The same went wrong where new stakes replaced dead ones: their clearer sighting displaced the old one.
A sighting whose links were read a day before all the others' is now kept, and must agree before the crevasse is closed.

**A wrong guess.** The first rule kept a sighting if half its stakes were in no other. But stakes that are planted later are filled into the earlier banks, so it was dropped all the same.

**Tests.** `test_more_stakes_beside_a_crevasse_do_not_move_the_start_of_its_opening` and the next, in `tests/field/crevasses/test_drift.py`.
