# A damaged office crashed its host at the run's end

Entry: new

**Found by** an independent tester (a model), who cut a file of `RUN/office/` short. The host warned while it ran, but at the end its emulator died with a traceback, and the folder was never marked as finished.

**Cause.** The last import of parcels was the only one whose refusal was not caught. None caught an `OSError`.

**Fix.** Both warn and go on. The parcels' readings are on the disks, which are dumped first.

**Test.** `test_an_office_that_takes_no_parcels_does_not_keep_a_host_from_finishing`.
