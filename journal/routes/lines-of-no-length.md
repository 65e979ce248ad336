# Lines of no length

Entry: G15

**Found by** an independent tester (a model).

**How it showed.** `route` ended in a traceback on a GPS log in which someone stood still, and when writing a route from a point to itself.
A track with a segment of one fix was refused.

**Cause.** GEOS's `segmentize` fails on a line whose points are all equal, and GEOS cannot read a line of one point.

**Fix.** `shapes.densified` leaves such lines as they are, for all three callers. A line that GEOS cannot read is read from its WKB with its last point doubled.

**Tests.** `test_a_log_with_still_single_and_empty_segments_is_read_whole` and `test_a_route_of_no_length_is_written`. It cost nothing.
