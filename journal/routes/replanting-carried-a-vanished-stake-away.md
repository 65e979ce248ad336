# A replanted neighbour carried a vanished stake's zone away

Entry: new

**Found by** an independent tester (a model), on real processes. The nearest neighbour of a vanished stake was replanted 140 m away. Ten days later a route led to the very hole.

**Cause.** Once the dead stake's region passed 30 m, it was placed on a ring round its nearest neighbour's present place, by a range from before the move.

**Fix.** Its last place also rides on with the nearest stakes that keep their course, and is barred too. That holds if all are replanted. The ring is now drawn round the neighbour that is in reach of most others.

A first version did this for every dead stake, which would have closed the ground of last year's whole array. One that has no place otherwise still gives no hazard.

**Tests.** The last three of `tests/field/zones/test_vanished.py`.

**Cost.** After a replanting two places may be barred for one stake.
