# An office with long rounds barred no link

Entry: user-10

**Found by** an independent tester (a model).

**How it showed.** With rounds of an hour, an office had the grown readings and twelve `opening` alarms of a gap of 2 m, and `route` led along it. With rounds of 30 minutes it was barred.

**Cause.** There were two. An office knows only that a stake's evidence is under 30 rounds old, and the trail took any place older than a day for a guess. From 48 minutes a round, no stake had a place on the trail, though all still vouched for ground. And `link_bars` returned nothing for a link that it could not place.

**Fix.** A place is a guess only after twice the silence at which a stake stops vouching, or a day if that is longer. A link whose ends never had places together closes a radio range round each end's last place. If neither had one, it closes that round their waypoints, carried with the ice.
Only a link with no place and no waypoint at either end has no bar, and such stakes close all the ground on which they may stand.

**Cost.** None at the usual rounds, but for the wider bars of links that had none.

**Tests.** `test_an_office_with_rounds_of_an_hour_bars_a_gap` and `test_a_link_whose_ends_never_had_places_together_is_still_barred`.
