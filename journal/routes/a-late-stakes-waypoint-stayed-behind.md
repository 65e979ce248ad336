# A late stake that was never heard barred no ground

Entry: new

**Found by** an independent tester (a model). On ice of 14 m a day, a stake was planted on day 26 and died at once. A route passed right over it.

**Cause.** A row's `x, y` is of time 0, and its bar was drawn from the stakes that stood near that point at planting. The ice had carried them all over 270 m away, so there was none.

**Fix.** Neighbours are also chosen by their waypoints, which serves a district that is planted late as a whole. And a late stake's waypoint also rides with the ice from the start, in case its neighbours were set back meanwhile.

**Test.** `late_stake_that_is_never_heard`, in `tests/field/zones/test_bars.py`.
