# A track broke over a hazard

Entry: outside-33, outside-36

**Found by** an independent tester (a model), from the GPX schema: a receiver begins a new segment whenever it loses its fix.

**How it showed.** `recheck` said "all 130 m are clear" of a track of 210 m whose 80 m break lay over a moulin. A crevasse that a crew had followed was recorded
in two pieces, and `route` led through the 40 m between them. The handheld joined the same segments, so the tools judged different ways.

**Cause.** Three readers each had their own view of a break. [An earlier fix](driven-loops.md) kept segments apart on purpose, since one feature may hold a row of crevasses.

**Fix.** `field/gis/breaks.py` alone says which lines are one way. A GPX track's segments always are. The next track, or a feature's next part, goes on across up to 100 m,
since some receivers begin a new track after each break, and a conversion to KML or GeoJSON turns segments into parts. A line that ends exactly where it began is a border, and joins nothing.
`recheck` says so when a file has separate lines.

| option | why not |
| --- | --- |
| Join only short breaks, in a track too. | A long break is the least known ground of all, and the schema says that the way goes on. |
| Join every line of a file. | A layer of crevasses or of routes would gain lines that nobody drew. The handheld still does that, since a team drives all of its file. |
| Let the joining lines enclose ground. | A stray segment far off would bar the whole triangle to it. They bar a metre to each side. |

**Tests.** `test_a_track_is_one_way_across_its_breaks` and the two after it, in `tests/field/gis/test_avoid.py`.
An older test held that a row of lines in one GPX track leaves the ground between them open. That is the bug, so it now gives them as separate tracks.

**Cost.** A row of crevasses that is saved as one track, or as parts under 100 m apart, closes the passages between them.
