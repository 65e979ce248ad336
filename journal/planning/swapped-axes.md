# Swapped axes put a Swiss survey in the Atlantic

Entry: new

**Found by** an independent tester (a model). With x as the northing in EPSG:2056, the scale was 2.5% off, `honest` broke, and exports lay at 57.8 N, 16.9 W.

**Cause.** Positions were never held against the CRS's area of use.

**Fix.** A survey that lies outside that area, and inside it when x and y are swapped, is refused. Lying outside alone is no fault: UTM zones are often stretched.

**Test:** the last of `tests/world/test_slips.py`.
