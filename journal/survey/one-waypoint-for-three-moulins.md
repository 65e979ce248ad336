# One waypoint stood for three moulins

Entry: public-41

**Found by** an independent tester (a model).

**How it showed.** Three moulins were recorded from one file. The briefing, the report and `trip.gpx` gave one of them, and the crew walks on from the trip's end by that file.

**Cause.** Each took one point of the whole area.

**Fix.** Texts name every separate piece. The GPX file has a waypoint in each, and for a piece over 50 m long, up to 20 more along its edge.
Outlines as tracks would show more, but `recheck` and handhelds take every line of that file for the way.

**Test.** `test_a_team_is_given_every_piece_of_a_hazard_and_the_whole_length_of_a_long_one`.
