# A clock set back across a restart left the age too low

Entry: H20

**Found by** random campaigns (seeds 201, 412, 6280 and 7555), and [known](survey-time.md#what-a-restarted-stake-may-believe-about-its-downtime).
A test asserted the breach.

**Cause.** A clock set back by s during a downtime d gives the same inputs as a downtime of d - s. A restart added at most a third of
the disk's age, so that the age never passed the time since planting. A larger step broke `widening`.

**Fix.** No age is exact in both histories, and too young is the unsafe side. So every restart with a disk now adds a year, the same
downtime that the region allows for, until the first new evidence. The estimate is the whole survey for all of that time.

**Cost.** `age_s` reads over a year for a round or two after a restart, and for as long as the stake hears nothing. The outside audit
and one test had bounded every age by the time since planting. They still do, except for a stake that has restarted, has heard
nothing and claims no place, where the bound is a year more for each restart. The test that asserted the breach now asserts none.

**Test:** `test_region_and_age_allow_for_a_downtime_that_the_clock_hides_entirely` in `tests/stake/test_clock.py`.
