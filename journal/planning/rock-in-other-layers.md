# `plan` dropped rock that was in another layer, or malformed

Entry: new

**Found by** an independent tester (a model), on real processes.

**How it showed.** Stakes were planted on rock, and 120 m of a route crossed it, where the rock was a line in a GeoPackage's second layer, a KML path named "Nunatak 1",
or a collection pasted into a GeoJSON collection.

**Cause.** Only the polygon layer was read. Names that hint at rock counted only for polygons. The test for shapes that GDAL skips ran only for `--avoid`.

**Fix.** Every layer is read, and its name counts as an attribute. A line that is marked as rock or water is refused, and so is a loop that hints at it. Outlines take the test for skipped shapes.

**Test.** The tests of other layers and skipped rock in `tests/field/plan/test_terrain.py`.

A second tester (a model) showed that the first version refused too much: a base station on "bedrock" and a "Rocky Glacier GPR line" stopped `route` on old records.

**Cost.** A file with a loop called "lake traverse" is refused until that is removed, in an old run's `scenario/` too.
