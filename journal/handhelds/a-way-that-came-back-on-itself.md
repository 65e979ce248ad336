# A handheld skipped the turn of a way that came back on itself

Entry: outside-32

**Found by** an independent tester (a model).

**How it showed.** About 78 m before a trip's stop, the handheld put the team on the return leg for good, and its warning of the crevasse at the stop ended. That happened in 10 of 10 drives.

**Cause.** GEOS projects a point on the nearest leg, and rounding decides between two that coincide. `TeamWay.look` and `recheck` had the same mistake, so the clear way
ahead could be measured to a hazard's second pass.

**Fix.** `field/along.py` lists a way's passes by a place, in their order. Of those that are within 5 m of the nearest, the team is on the first that it does not drive against.
A turn that it has cut short is forgotten only once it is 80 m away, so it is watched again if the team goes back.

| option | result |
| --- | --- |
| Always take the first pass. | After an early turn, up to 80 m behind the team count as clear way ahead. Rejected by reasoning. |
| Go by the heading alone. | A heading takes 10 to 20 m to turn. In 1 of 12 drives the way was still measured from the stop after 15 m of the return. |
| Also drop a pass at once if nothing lies between it and the next but the team's own way. | Kept: all 12 are right to 5 m. |

**Tests.** `tests/field/test_team_way.py`.
