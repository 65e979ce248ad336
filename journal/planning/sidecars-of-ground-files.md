# A run copied ground files without their sidecars

Entry: G8

**Found by** an independent tester (a model). A rock that an open editor had committed to `outline.gpkg-wal`, and a mask in `dem.tif.msk`, were
missing from the run's copy, and routes ran 100 m across them.

**Cause.** The run copied the bytes of the one named file.

**Fix.** `world/sidecars.py` copies every file that GDAL lists for a raster, which covers `.aux.xml` and world files too, and takes a GeoPackage
with a log through SQLite. Sidecars are left out of the scenario's digest: a viewer adds an `.aux.xml` just by opening a raster, and a host would then refuse to rejoin.

**Tests:** the two `test_a_run_keeps_...` in `tests/field/plan/test_terrain.py`.
