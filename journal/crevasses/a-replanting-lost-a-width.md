# A replanting lost a crevasse's width

Entry: page-3

**Found by** an independent tester (a model). With all stakes set back on day 19, the tutorial's 2 m crevasse read 0.00 m, with intervals of up to 43 km.

**Causes.**

1. The stakes had no places at the search of day 20. So their old holes were ended at the search before, and the readings of days 10 to 19 were thrown away.
2. The opening is added up in legs. A leg at the edge of that blank had 6 to 8 links, for five free parameters and the flow's roughness. Such fits gave 4.4 ± 22,290 m and -14.4 ± 4,186 m,
   and were added like any other. The check for that applied only after a sudden gap.
3. A leg with no links added nothing, though the manual says that the pace is kept.

**Fix.** A span in which a quarter of a crevasse's stakes lose their places is followed day by day, and each hole remembers when it was last seen. A short leg whose error is over 0.3 m, and which agrees with the pace
round it, takes that pace. A vague fit of a leg or a rate that cannot be told from 0 is not used if the speed bound says more.

| day | true | before | now | now, on a fresh seed |
| --- | --- | --- | --- | --- |
| 25.5 | 2.0 | 5.49 (0 to 43,694) | 1.70 (0.99 to 2.44) | 1.75 (0.91 to 2.62) |
| 28 | 2.0 | 0.00 (0 to 8,192) | 1.74 (0.97 to 2.55) | 1.93 (1.02 to 2.86) |
| 35 | 2.0 | 0.00 (0 to 5.46) | 1.67 (0 to 3.99) | 2.11 (0 to 4.69) |

On day 35 one leg falls wholly between the two holes, and gets the speed bound's error.

**Cost.** Nine more snapshots for such a span, and one more fit for each unmeasured leg.

**Test.** `test_a_width_outlasts_a_replanting_that_leaves_the_stakes_without_places_at_a_search`.
