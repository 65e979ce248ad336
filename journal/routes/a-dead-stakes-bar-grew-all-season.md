# A dead stake's bar grew all season

Entry: K31

**Found by** the project's own staged seasons: with a tenth of the stakes dead, half the ground was closed by day 120.

**Cause.** Such a stake was placed by its last ranges, each of which was allowed 0.3 m a day of shear, whatever the ice did.

**Fix.** The shear is measured. An even strain is fitted to where its eight nearest neighbours stood at its death and stand now, and it is carried by that. If one of them is 5 m off the fit, or it lies outside them, the last ranges serve as before.

**Tests.** `tests/field/zones/test_dead_stakes.py`. One checks that on shearing ice every dead stake is still 30 m from clear ground.
