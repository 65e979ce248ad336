# An unpacked raster was scaled twice

Entry: outside-7

An independent tester (a model) found that a DEM from `gdal_translate -unscale` had a tenth of its slopes, so a route crossed an icefall of 40°.

We applied the free-text tags `scale_factor` and `add_offset` where GDAL's scale was 1. That guess is deleted: a band means what GDAL says.
Whole numbers with such tags may be packed or not, and are refused.

Test: `test_tags_of_an_earlier_packing_do_not_scale_a_raster_again`.
