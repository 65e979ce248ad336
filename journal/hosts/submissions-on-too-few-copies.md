# A submission was confirmed on too few copies

Entry: K103

**Found by** an independent tester (a model). The other rack's host stalled for three seconds, `submit` exited with 0, and the loss of one rack took the reading.

**Cause.** A client was answered when the reading was released to the record, and that falls back to any one keeper after five silent beats.

**Fix.** The client's answer has its own test, `Mirror.is_well_kept`. The keepers that hold those very bytes must include another rack, if the roster has one, and no host that may yet answer could add a machine. One that is heard but stores nothing may yet answer, and so may one that has been silent for under 10 s, which is half of a client's least patience.

**Cost.** With two racks, `submit` exits with 75 while either is down and not retired. Among three hosts it waits up to 10 s after one dies, and for as long as one has a full disk.

**Tests.** `test_no_submission_is_confirmed_while_the_other_rack_stalls`, `test_a_client_waits_for_another_rack_and_for_a_third_machine_that_may_answer`.
