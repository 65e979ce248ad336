# A restart dropped a `crs` that was added to the run's scenario

Entry: new

**Found by** an independent tester (a model), by reading. The manual lets users add `crs` and `start` to the run's copy.

**Cause.** A host that rejoined took any difference from its own scenario for damage, and wrote the copy again.

**Fix.** A copy that differs only by those added keys stays.

**Test.** `test_a_host_that_rejoins_keeps_a_crs_that_was_added_to_its_copy`.
