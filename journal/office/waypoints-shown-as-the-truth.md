# An office's map showed the planting waypoints as the truth

Entry: user-2

**Found by** an independent tester (a model): after four days, the page put all 12 sound stakes outside their regions.

**Cause.** Any scenario with every `x, y` was taken for a simulation's.

**Fix.** An office's page has no truth, and `--truth` is refused there.

**Test.** `test_every_field_tool_takes_the_office_and_check_refuses_it`.
