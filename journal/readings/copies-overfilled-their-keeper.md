# Second copies overfilled their keeper

Entry: L10

**Found by** an independent tester (a model).

**How it showed.** After a storm of 25 hours a keeper was at 354% of its limit, and stayed there. Two waves of wipes then took 34 of 117
acknowledged readings, of a link that the storm never touched.

**Cause.** A keeper could not refuse, copies were never retired, and a refill gave them the same turn as the keeper's own readings. By the
code, each keeper that was silent for 32 rounds also added one more whole copy to its depositor's debt.

**Fix.** A keeper takes copies up to 85% of its limit. Beyond that it syncs them as spares and says so, and the rest go to a neighbour with
room, if there is one. A copy is released once the link's other end, or a better placed keeper, is known to hold the reading. Only an end
chooses among keepers, or three might release each other. Own readings are refilled first.

**Tests.** tests/stake/ledger/test_replicas.py. The tester's case loses 0 of 114.

**Cost.** A release takes the copies' bytes once more, at leisure. Spares are still retired only by a collection.
