# A bar trusted stakes that a crew may have moved

Entry: K9, K10

**Found by** the project's own staged winters. An independent reader (a model) showed that neither case is a limit, since the ground can be closed.

## After an outage

**Cause.** Stakes that came back where the old speed would have had them ended the doubt. A crew that resets them after the ice sped up leaves the same places.

**Fix.** The whole fan stays after any outage in which the ice could have gone 15 m, which is five days by default.
Asking the links whether the stakes still stand in their old holes would have passed the test, and kept bars small. It was not built: a crew that moves all stakes alike changes no link.

**Cost.** After a winter every crevasse keeps its fan, 32 ha after 150 days, until a crew inspects it, and it is never listed as closed. An inspection from before an outage shrinks by the same fan.

**A bug on the way.** Silent stakes publish places, so in a storm they came back every day, each time with another fan. [The campaign](../checking/three-maps-against-true-gaps.md) showed 274 ha after three weeks, where 13 are due. A place that is a day old now counts as none (`leaves_its_doubt_once`).

## Moves of under 2.5 m

**Cause.** Each was within the error of the places, so it passed for flow. Twenty-five of 2 m took the bar off its crevasse.

**Fix.** Every span is now followed day by day. Of each ten daily steps, the six nearest to their median give the flow, and what all ten have beyond it is added up with its sign. Errors cancel in that sum, and moves do not. The bar is swept back by the sum, less 5 m.
The median alone was tried first. With moves of 2.2 m on three days in ten it leans towards them, and the bar was left behind.

**Limit.** Stakes that are moved alike on half of all days or more give the daily places of ice with another speed.

**Tests.** `often_moved_by_a_metre_or_two` and `reset_to_where_the_old_speed_would_have_had_them`, in `test_drift.py`.
