# GDAL misread a NetCDF grid's axes

Entry: outside-13, outside-16

An independent tester (a model) found a gap of 60 m stretched over, and ice of 3,000 m a year planned at 5 from a grid stored as (x, y).

GDAL takes the last dimension for x, and makes an even grid from an axis's ends. rasterio shows neither the order nor the values, so netCDF4 now reads them, and either case is refused.
Cost: one more dependency.

Test: `test_netcdf_axes_that_gdal_would_misread_are_refused`.
