# No-go areas that GDAL skips

Entry: G5

**Found by** an independent tester (a model), trying the fix for lost no-go areas.

**How it showed.** With a bare geometry among features, a missing bracket, a last line cut short or two polygons in one placemark, `route` exited 0 with 60 m
inside the area. A placemark that is a `LinearRing` gave a traceback.

**Cause.** GDAL skips what it cannot read, and gives a `LinearRing` as WKB with no body.

**Fix.** Every corner in the text of a GeoJSON or KML file must be among those that GDAL read, or the file is refused with that corner. The `LinearRing` is refused by name.

Another tester (a model) showed the same in GPX: points with no `<trkseg>`, with `lng=`, or with decimal commas. Its points are now compared too.

**Tests.** `test_a_shape_that_gdal_would_skip_is_refused` and `test_a_gpx_point_that_gdal_would_skip_or_misread_is_refused`.

**Cost.** GeoJSON must be strict JSON, with no comments.
