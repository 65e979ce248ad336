# A briefing sent a crew to an island of clear ground

Entry: user-12

**Found by** an independent tester (a model), in the tutorial's own briefing.

**How it showed.** "Routes end 69 m short, at P" named ice that had torn away. The same page's trip ended 129 m short, elsewhere.

**Cause.** The place was the nearest of all walkable ground, joined to the base or not.

**Fix.** The text names a place only from the trip itself, so the two cannot differ. Without a trip it gives the distance to clear ground and no place, since a crew would head for any that is printed.
`status --json` keeps `nearest_clear`, which is what it says.

**Tests.** `test_no_crew_is_sent_to_clear_ground_that_its_base_may_not_reach`. `test_a_route_can_end_where_a_briefing_says` now takes every such place from `briefing --from`.
