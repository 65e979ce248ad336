# Ground was closed for no reason

Entry: G16

**Found by** an independent tester (a model), twice.

**Hairlines.** Basins that touch in degrees part by centimetres once their corners are projected, and the crack was "off the ice". Routes now
take a crack under 0.5 m for ice. Joining the basins before projecting would leave slivers on slanted edges, and would not mend outlines that are saved already.

**A daily log** made 40 of 100 sound stakes "vanished". The rule took `age_s` for the time since a stake was heard, and between the log's rows only receivers get
evidence. With a log, a stake is now outlived only by a neighbour that has rows from later, by more than one and a half of the log's median gaps.

The first fix took each link's longest gap between acknowledged readings. A tester showed that one old break in a log then hid a vanished stake for hours, with a route 9 m from it.

After the estimator's changes the find's own control failed: with a two-hourly log, 1, 0 and 2 of 100 stakes were "vanished" on three seeds. Each had only two
live links for hours, which gave it no position, although it acknowledged their rows. Such a row now shows that the stake was heard. The log's newest rows
are also taken as of the same moment as the ages, two rounds back, or a receiver with a row in the last round outlived its neighbours.

**Tests:** `test_a_stake_that_takes_the_rows_of_its_log...` in `tests/field/zones/test_vanished.py`, `test_basins_that_touch_leave_no_hairline` in `tests/field/plan/test_terrain.py`, and the fourth and the sixth of `tests/field/test_survey.py`.
