# A lost host's folder took away the bar of a gap on its border

Entry: new

**Found by** an independent tester (a model), on three hosts. The near bank's `opening` alarms stood, and its ground was clear up to the gap.

**Cause.** A link was barred only if both ends had had a place. Readings are copied between hosts, and estimates are not.

**Fix.** A link with one such end bars a radio range round the other. The far end's waypoint would close less, but the ice has moved since, and a scenario need not give one.

**Test.** `test_an_open_link_is_barred_though_its_far_ends_estimates_were_lost`.
