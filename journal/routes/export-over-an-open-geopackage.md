# An export over an open GeoPackage kept the old zones

Entry: new

**Found by** an independent tester (a model). A GIS had saved an edit in `survey.gpkg-wal`. `export` replaced the file, and SQLite laid the old pages over it, so a new crevasse was missing from its zones.

**Fix.** A file with a `-wal` or `-journal` beside it is not replaced, and the message says why.

**Test.** `test_a_geopackage_that_another_program_has_open_is_not_replaced`.
