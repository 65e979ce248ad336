# A standing warning about a route hid a new cut

Entry: routes-5

**Found by** an independent tester (a model). A route began outside the stakes, and was warned of once. A gap then cut it, and nothing was said for 11 rounds.

**Cause.** A warning was given only when its words changed, and all uncertain ground has the same words. The warning of ground within 50 m had the same fault.

**Fix.** Both are given again when over a metre more has closed since the last map. A route's new cuts are named first.

**Test.** `test_a_warning_that_stands_is_given_again_when_more_ground_closes`.
