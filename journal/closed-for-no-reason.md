# Ground was closed for no reason

Entry: G16

**Found by** an independent tester (a model), twice.

**Hairlines.** Basins that touch in degrees part by centimetres once their corners are projected, and the crack was "off the ice". Routes now
take a crack under 0.5 m for ice. Joining the basins before projecting would leave slivers on slanted edges, and would not mend outlines that are saved already.

**A daily log** made 40 of 100 sound stakes "vanished". The rule took `age_s` for the time since a stake was heard, and between the log's rows only receivers get
evidence. With a log, a stake now counts as outlived only beyond one and a half times the log's usual gap. One that stops running, or has a `lost` alarm, is named as before.

**Tests:** `test_basins_that_touch_leave_no_hairline` in `tests/field/plan/test_terrain.py`, and the fourth of `tests/field/test_survey.py`.
