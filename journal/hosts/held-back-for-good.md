# Readings counted as held back for good

Entry: new

**Found by** an independent tester (a model). After hosts were stopped one after another and started again, `route` kept refusing a healthy survey, because "the newest readings are only on its stakes' disks".

**Cause.** `acks_held_back` is a gauge, but was summed over a host's lives. The last host to stop had reported 5, which its next life released.

**Fix.** Only each host's newest life counts.

**Test.** `test_acknowledgements_that_a_later_life_released_are_no_longer_held_back`.
