# A notice that was called off stayed at the office

Entry: new

**Found by** an independent tester (a model). `ranging.range_m=8`, called off at once, closed the office's whole map for good.

**Cause.** `settings` only ever moved the scenario's values towards the worst.

**Fix.** It works them out from the provisioned settings and the notices that came or will come into force. The file's own value still counts, since old notices may be gone, unless a notice that was called off has that value.

**Cost.** The office assumes that the stakes get the notice that calls another off. A shorter range that did come into force still holds for the whole season.

**Test:** `test_a_notice_that_never_came_into_force_leaves_the_office_as_it_was` in `tests/fleet/test_settings.py`.
