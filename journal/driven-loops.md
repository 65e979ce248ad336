# A loop that was driven barred only its line

Entry: new

**Found by** an independent tester (a model), as a lead.

**How it showed.** A GPX track round a hazard barred its inside only if its last point was exactly its first, which no receiver gives.
`map` showed the inside as clear, and `route` led to a point in it through the gap.

**Fix.** Any track bars the faces that it goes round. It is also closed at the last point that is back within a fifth of its furthest
distance from its start, so a lap that stops short or spirals counts. Segments are joined only if they follow on, since a file may hold a row of crevasses as one feature.

**Test.** `tests/field/test_avoid.py::test_a_loop_that_was_driven_bars_its_inside_though_it_stops_short_or_overshoots`.

**Cost.** A hairpin over five times as long as it is wide bars the ground between its legs.
