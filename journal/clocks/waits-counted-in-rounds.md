# Waits that were counted in rounds

Entry: H6

**Found by** an independent tester (a model). With hourly rounds, a GPS outage and a surge within the bound, 38 of 45 stakes were misleading and coverage was 0%.

**Cause.** A stale fix was allowed 5% of the speed bound. The allowances that cover the bound began only after 18 or 25 rounds, however long those were, and from a region that was already wrong.

**Fix.** `kriging.fix_at` allows from the fix's own time for a halt, a surge or a turn aside, as 2.5 deviations. So a fresh estimate is honest whenever the carrying begins.
The waits for a flood, in `Slip` and `unseen_turn`, end once the fastest ice could have moved 0.5 m.

**Test.** `test_lively_ice.py::test_with_long_rounds_regions_widen_as_soon_as_the_fixes_end` (0% before).

**Cost.** Six calm surveys on default settings lost up to 0.007 of open share, with all the changes for lively ice together.
