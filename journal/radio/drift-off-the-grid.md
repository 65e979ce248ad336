# The ice carried a survey off the grid of places on air

Entry: new

**Found by** an independent tester (a model). At 39 m a day and with no fault, coverage fell to 25% on day 98, and three stakes were usable and up to 131 m off.

**Cause.** A place on air has 24 bits across a square twice as wide as the box's diagonal. Beyond it, places were clipped in silence, so beacons stuck at its edge.

**Fix.** The square now allows for ten years at the speed bound, up to 50 km. A stake takes no fix from beyond it, and claims no region that reaches
its edge, so a survey that outlasts it closes and stays honest.

**Cost.** The unit of a place grows from 0.5 mm to 1.6 mm in a small survey on defaults, and to 6 mm on the fastest ice.

**Tests:** `tests/stake/surveys/test_long_drift.py`.
