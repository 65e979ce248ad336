# `status --at` listed later hazards and write-offs

Entry: user-15

**Found by** an independent tester (a model).

**How it showed.** At minute 30 it listed a hazard that was seen at minute 110, and called a running stake written off.

**Cause.** Only inspections were held against the time.

**Fix.** Hazards and write-offs are too. At the record's end or later, all are listed, as the map then closes all hazards' ground.

**Test.** `test_status_at_a_time_lists_no_later_hazard_or_write_off`.
