# A handheld watched only the ends of a Garmin route

Entry: public-31

**Found by** an independent tester (a model). A route's course between its points crossed a crevasse, and nothing was said. A track with one segment of a single point was not watched at all.

**Cause.** The handheld had a reader of its own, without the checks of the one for `--avoid`.

**Fix.** It uses the one reader of vector files, and warns with that reader's reason when the route is not watched.

**Test.** `test_a_route_is_read_whole_or_said_not_to_be_watched`.
