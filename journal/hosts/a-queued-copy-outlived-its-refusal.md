# A queued copy of a call outlived its refusal

Entry: hosts-3

**Found by** an independent tester (a model). The relaying host stalled during a collection. The client exited with 3, and the reading was stored. Another tester showed the same on one machine, with syncs of 1.1 s.

**Cause.** A client repeats its request. A settled ticket was forgotten, so a copy that had waited in a socket counted as a new call.

**Fix.** Each place that has a queue before it remembers its refusals by ticket: the relaying host and the stake's host their last 50,000, and the stake's process its last 1,024. A request is also no longer sent again to a host's new life, since the old one may have refused it; the client's next repeat does that.

**Rejected.** Forgetting after some minutes: a stall has no limit.

**Cost.** Where a host turns a stake's refusal into "try later", that call now waits out its time, and only the next can succeed.

**Tests.** `test_a_copy_of_a_refused_call_is_refused_again_and_never_reaches_the_stake`, `test_a_queued_copy_of_a_refused_submission_is_not_taken_after_a_collection`.
