# No-go areas that shrank to a point

Entry: new

**Found by** an independent tester (a model), at 85e7417.

**How it showed.** `route --avoid` said "Avoiding 1 features" and ended inside the area, for a BaseCamp route, a Garmin proximity waypoint, a web map's circle,
and a MultiPolygon with one member in quotes. A Shapefile beside an older `.dbf` or `.shx` lost its newer shapes.

**Cause.** GDAL reads none of those parts, and says nothing. The check of written corners knew only plain GPX points and unquoted numbers, and nothing looked for a radius.

**Fix.** Each is refused, with what to do. A radius is not buffered, since no format says its unit. The check of a Shapefile's parts also serves `plan`.

**A wrong guess.** The same tester suspected that clipping an area to the survey's box lets a route pass round it. The box is a kilometre wider than any stake, so no clear ground lies there.

**Tests.** `tests/field/gis/test_avoid.py`: `..garmin_route..`, `..circle..`, `..quoted_member..`, `..older_parts..`.

**A bug of the fix.** A second independent tester (a model) found that the search for a radius crashed on a Shapefile with no `.cpg` and a column called `Höhe`.
The Arrow reader takes names for UTF-8; the plain reader, which the shapes come from, decodes them. Test: `..windows_code_page..`.
That reader in turn crashed on a list of booleans in any column, as a third tester (a model) found. Only names and radii are read now, so only a list in one of those can still do it. Test: `..list_of_booleans..`.
A list under `name` crashed the refusal's message. Test: `..list_of_names..`. A list of booleans under `name` or a radius still ends in a traceback, with no route; it has no test.
