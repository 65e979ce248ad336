# Ground was closed for no reason

Entry: G16

**Found by** an independent tester (a model), twice.

**Hairlines.** Basins that touch in degrees part by centimetres once their corners are projected, and the crack was "off the ice". Routes now
take a crack under 0.5 m for ice. Joining the basins before projecting would leave slivers on slanted edges, and would not mend outlines that are saved already.

**A daily log** made 40 of 100 sound stakes "vanished". The rule took `age_s` for the time since a stake was heard, and between the log's rows only receivers get
evidence. With a log, a stake is now outlived only by a neighbour that has rows from later, by more than one and a half of the log's median gaps.

The first fix took each link's longest gap between acknowledged readings. A tester showed that one old break in a log then hid a vanished stake for hours, with a route 9 m from it.

**Tests:** `test_basins_that_touch_leave_no_hairline` in `tests/field/plan/test_terrain.py`, and the fourth and the sixth of `tests/field/test_survey.py`.
