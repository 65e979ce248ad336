# A crevasse followed its stakes, and not the ice

Entry: new

**Found by** an independent tester (a model). After an array was replanted 120 m upstream, its crevasse was listed 120 m off, and a route crossed the real one. In another run the stakes died, and the crevasse
was still listed in the same place 280 days later, 93 m behind the ice.

**Cause.** A sighting was shifted by whatever its own stakes had moved, and not at all once they had no place.

**Fix.** From search to search, a stake's shift counts only if the ice could have made it. Otherwise the other stakes' does, or their last velocity. A crevasse that no fixed search
had seen before the replanting would be found only at the new places, so the last time before six or more stakes outran the ice is searched too.

**A wrong guess.** The first version left the second case as it was. Next season's stakes had been filled into the earlier searches at their later places, and seemed to stand still. Only published places now count.

**Shorter moves.** At first, one of under 45 m in ten days passed for flow at the default bound. Where six stakes are over 15 m from where their last velocity would have them, the drift is now taken in ten steps,
and the eve is searched. The steps alone left 10 of 32 staged moves of 20 to 40 m unbarred: 7 for want of the eve, and 3 because a later sighting at the new places replaced the true one. The earlier now comes first, and all 32 are barred.
It costs one more search, and about 20 reads of the record, for each such move or surge.

**Several moves.** A third tester (a model) replanted one array before a gap opened in another, and then that one too. Only one eve was searched between two fixed searches, so the gap went with its stakes.
Each group that leaves now has its own, about 16 at most. A group of under a sixteenth of those moved may share the next one's.

**Still open.** A move of under about 18 m passes for flow, and several of them add up. One in the first six hours is not seen. Any later search also lists the old readings' crevasse where the stakes now stand.

**Tests.** `tests/field/crevasses/test_drift.py`; the last is expected to fail.
