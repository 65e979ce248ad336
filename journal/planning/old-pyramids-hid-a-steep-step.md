# Old pyramids hid a steep step

Entry: new

An independent tester (a model) copied a new DEM over one for which a GIS program had built `dem.tif.ovr`. `plan` found no steep ground, and `route` crossed a step of 45 degrees.

**Cause.** GDAL answers a thinned read from the overviews, and does not check that they are current. Averaged ones also flatten a step when they are.

**Fix.** Cells are read with no overviews, so every height is the file's own. Opening the whole file so failed 11 tests, since GDAL then drops the bands' names.

**Test:** `test_the_pyramids_of_an_older_raster_of_that_name_are_not_read`. **Cost:** a fine raster is read as slowly as one without pyramids.
