# Files of shapes that passed for documents

Entry: new

**Found by** an independent tester (a model), at 0838782.

**How it showed.** `route --avoid FOLDER` skipped a polygon in a UTF-16 `.json`, and went into it. An empty `.json`, a cut `.gpx.xml` and iCloud's stub for a file were skipped too.

**Cause.** A `.json` that GDAL could not open was a document unless its raw bytes spelled `"coordinates"`.

**Fix.** It is a document only if it parses and has no shapes. The other three are refused by name too.

**Test.** `tests/field/gis/test_avoid.py`, `..does_not_pass_for_a_document`.

**A bug of the fix.** A second independent tester (a model) found that ArcGIS's `NAME.geojson.xml` was refused. Beside its file, it is metadata. Test: `..metadata..`.
