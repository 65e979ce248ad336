# `--avoid` dropped whole files of a zip, a folder or a KMZ

Entry: new

**Found by** an independent tester (a model), on real processes.

**How it showed.** `route` exited 0 and ran 50 m through an area whose Shapefile lay in a subfolder of the zip, or lacked its `.shx`, or whose KML had a `NetworkLink`.

**Cause.** GDAL's list of layers was taken for the whole content, and the test for skipped shapes saw only plain files.

**Fix.** An archive is unpacked, and each vector file in it is read as if it had been given alone, for outlines too. A link to another file is refused.

A second tester (a model) broke the first version, which knew members by a list of suffixes: Esri JSON and a CSV with WKT were still dropped. GDAL is now asked about every other member.
That version also refused a zip of documents beside the shapes, and a KML with an unbound prefix, as ArcGIS writes it.

A third (a model) showed that members which GDAL cannot open were still passed over: `.gpx.gz`, `.tcx`, a CSV of latitudes and longitudes, and a Shapefile without its `.shp`.
`--avoid` now refuses every member that is not read, unless it is a known sidecar, document or picture. Outlines refuse only the Shapefile, since inventories come with tables and rasters.

A fourth (a model) broke that: a KMZ with a style sheet was refused, and a damaged `.json` with one feature, or a linked folder, was still passed over. All three are mended.

**Test.** The last four of `tests/field/gis/test_avoid.py`.
