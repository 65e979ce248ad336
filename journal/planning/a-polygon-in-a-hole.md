# A polygon in a hole of the outline

Entry: new

**Found by** an independent tester (a model), at 85e7417.

**How it showed.** A land-cover layer draws a nunatak twice: as a hole of the glacier, and as a polygon in it. With a label that `plan` does not know
(`Fels`, `scree`, `rock = 1`), the hole vanished, stakes were planted on it, and `route` ended in its middle.

**Cause.** "Inside another" was tested against the other's area, of which a hole is no part. The union then closed the hole.

**Fix.** An unmarked polygon in a hole of another feature is refused, unless its `type` is `ice`. Parts of one feature pass, as inventories draw ice on a nunatak so.
The same layers put rock beside the glacier too. So a polygon is also refused if the attribute that calls another feature ice calls it something else, or if it has a flag such as `rock = 1`.

**Still open.** Rock beside the ice, labelled in another language, cannot be told from a second glacier with a name. Refusing every polygon that touches another would refuse each inventory's ice caps.

**Tests.** `tests/field/plan/test_outline.py`: `..in_a_hole..`, `..other_land_cover..`, and an expected failure, `..another_language..`.
