# A replaced machine that was switched on again hid its replacement's alarms

Entry: hosts-2

**Found by** an independent tester (a model). With the old machine's folder among the others, `status` showed no alarms, and `route` led onto a vanished stake's ground.

**Cause.** Of a host's folders, the one whose newest life began last counted as current. An ousted machine reports a life before it is told that it was replaced.

**Fix.** Lives are ordered by the generation of the roster's change that gave the machine its place, and only then by their start. `status` picks the life that is short of copies in the same way. The reports already had the generation, so no format changes.

**Test.** `test_a_replaced_machine_that_was_switched_on_again_hides_no_alarm_of_its_replacement`.
