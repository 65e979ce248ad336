# A loop that was driven barred only its line

Entry: new

**Found by** an independent tester (a model), as a lead.

**How it showed.** A GPX track round a hazard barred its inside only if its last point was exactly its first, which no receiver gives.
`map` showed the inside as clear, and `route` led to a point in it through the gap.

**Fix.** Any track bars the faces that it goes round. It is also closed at the last point that is back within a fifth of its furthest
distance from its start, so a lap that stops short or spirals counts. Segments are joined only if they follow on, since a file may hold a row of crevasses as one feature.

**That was too narrow.** Another independent tester (a model) routed through a loop with a break of 41 m, and through one with a break of 20 m and a
later segment elsewhere. Any rule that follows the track from its start has such holes: the way there, a reversed piece, a new `<trk>` after a pause.

**Second fix.** `field/gis/pockets.py` ignores order. It cuts the space between the lines into faces, and a minimum cut picks those whose edge is at least five sixths line.
The tracks of one GPX file also count together. A track that ends exactly where it began is closed across any break, as before.

**Tests.** In `tests/field/gis/test_avoid.py`: `test_a_loop_that_was_driven_bars_its_inside_though_it_stops_short_or_overshoots` and
`test_a_loop_with_breaks_bars_its_inside_whatever_else_was_driven`.

**Cost.** A hairpin over twice as long as it is wide bars the ground between its legs, and so do two lines of one feature that are over five times as long as they are apart.
A track of 100,000 points takes 9 s more.
