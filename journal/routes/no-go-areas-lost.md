# No-go areas that were lost in silence

Entry: G5

**Found by** independent testers (models), on runs of real processes.

**How it showed.** `route --avoid` exited 0 with a route through the area, in five ways:

| file | route inside it |
| --- | --- |
| a polygon whose outline crosses itself, or two areas typed as two rings | 90 m, 80 m |
| a track that comes back along itself | across the line |
| a shape across 180 degrees | 120 m |
| GPX on a survey with no `crs` | 100 m |
| a feature typed latitude first, or a layer in degrees with no CRS, beside a good one | 80 m |

**Cause.** Shapes went through GEOS's repairs. `segmentize` mends a polygon with `buffer(0)`, which keeps the lobes of one winding,
and `make_valid` drops collapsed parts. Sides were filled in before longitudes were unwrapped. The only guard looked at the union of all features.

**Fix.** No repair is used. A shape is taken apart into rings of corners, which are unwrapped, filled in and projected as lines. A ring bars
every face that it goes round, and its own line. A hole counts only if it lies alone inside its shell; any other ring is an area.
A corner over 50 km away that a swap, a sign or degrees would put in the survey refuses the file by that feature's name. Other far features
are counted aloud, since a file may hold a whole region. A finished route is checked against every hazard as it was given.

The first version failed the property test across 180 degrees: adding and taking off 360 left a ring's ends 1e-9 m apart, so one face was open.
Rings are closed again after projection.

**Test.** `tests/field/gis/test_avoid.py`, with 60 seeded crossed, collapsed and wrapped shapes.

**Cost.** An area bars 5 cm beyond its outline. With no `crs`, a GeoJSON file of lone points within 180 by 90 m of the origin is refused, as it may be in degrees.
