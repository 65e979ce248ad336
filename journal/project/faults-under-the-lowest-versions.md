# Two faults under the libraries' lowest versions

Entry: new

**Found by** the CI's pass with the lowest versions.

- `readings` wrote rows twice under PyArrow 17, whose CSV writer repeats the last batch when it is given an empty one. Empty batches are now left out.
- GDAL 3.8 gives a GeoPackage layer with no CRS as "Undefined geographic SRS", and `--avoid` took that for a CRS. It now counts as none.

**Tests:** `test_two_machines_give_one_file...` in `tests/cli/test_readings.py`, and `test_a_layer_in_degrees_with_no_crs...` in `tests/field/gis/test_avoid.py`, in that pass.
