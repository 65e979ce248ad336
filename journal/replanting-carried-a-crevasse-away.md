# A crevasse followed its stakes, and not the ice

Entry: new

**Found by** an independent tester (a model). After an array was replanted 120 m upstream, its crevasse was listed 120 m off, and a route crossed the real one. In another run the stakes died, and the crevasse
was still listed in the same place 280 days later, 93 m behind the ice.

**Cause.** A sighting was shifted by whatever its own stakes had moved, and not at all once they had no place.

**Fix.** From search to search, a stake's shift counts only if the ice could have made it. Otherwise the other stakes' does, or their last velocity. A crevasse that no fixed search
had seen before the replanting would be found only at the new places, so the last time before six or more stakes outran the ice is searched too.

**A wrong guess.** The first version left the second case as it was. Next season's stakes had been filled into the earlier searches at their later places, and seemed to stand still. Only published places now count.

**Still open.** A move of under 45 m in ten days passes for flow at the default bound, and one in the first six hours is not seen. Any later search also lists the old readings' crevasse where the stakes now stand.

**Tests.** `tests/field/test_drift.py`; the last is expected to fail.
