# A renamed no-go file skipped its checks

Entry: outside-1

An independent tester (a model) found that `moulin.gpx.xml` lost its waypoint's radius of 40 m, and the route ran 74 m through the circle.

GDAL chooses a driver by content, and our check of the text chose by suffix. There were also three readers of vector files, each with some of the checks.
`field/gis/vectors.py` is now the only one, and passes GDAL's driver to the check.

Test: `test_a_file_is_checked_by_its_content_whatever_its_name`.
