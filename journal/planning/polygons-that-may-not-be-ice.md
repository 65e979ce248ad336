# A "proglacial lake" was planned as ice

Entry: G9

**Found by** an independent tester (a model): `plan` put 59 of 110 stakes in it.

**Cause.** Only a whole attribute was matched against the words for rock and water.

**Fix.** One of several polygons with such a word inside an attribute is refused by its number and name. Taking it for rock would silently drop a
glacier called "Eagle Rock". Names that end in "glacier" pass, but for "rock glacier", and so does a polygon whose `type` is just `ice`.

A tester got three lakes past the first version: "Proglacial lake of Rhone Glacier", "ProglacialLake", and one with `dam_type = "ice"`. All are refused now.

**Test:** `test_a_polygon_that_may_not_be_ice_is_refused_by_its_name` in `tests/field/plan/test_terrain.py`.
