# A stake that could be anywhere stood on clear ground

Entry: K15

**Found by** the project's own benchmark: in an uneven layout, the widest gaps between stakes caught as few as 24% of those that were never heard and had no `x, y`.

**Cause.** [No statistic of gaps finds them](uncertain-zones.md), and the map guessed all the same.

**Fix.** Only a survey with a field log can have such a stake. If the log has its ranges, it lies within them of the stakes that have places, also along a chain of others that have none. That ground is barred.
If the log has none, all ground is barred, and each command names the stake and asks for its `x, y`. An inspection lifts either bar.

**Cost.** One spare row in the table of stakes, with no place and no ranges, closes a survey until it is mended.

**Tests.** `tests/field/zones/test_waypoints.py`.
