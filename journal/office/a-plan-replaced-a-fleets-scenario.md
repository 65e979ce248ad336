# A plan could replace a fleet's scenario

Entry: new

**Found by** an independent tester (a model), by reading.

**Cause.** `Plan.write` replaces an earlier plan unasked, and a fleet's or a run's copy of one looks the same.

**Fix.** No plan is written over those, even with `--overwrite`.

**Test:** `test_no_plan_replaces_a_fleets_scenario` in `tests/fleet/test_provision.py`.
