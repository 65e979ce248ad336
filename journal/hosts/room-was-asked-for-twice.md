# A host that had lost RUN asked for its disks' room again

Entry: new

**Found by** an independent tester (a model), by reading. Late in a survey such a host could be refused as too small.

**Cause.** Only RUN showed that part of the run was already written.

**Fix.** If `--data` has this host's folder, only the rounds that are left count against its free room.

**Test.** `test_a_host_that_kept_its_disks_needs_room_beside_them_only_for_the_rest_of_the_run`.
