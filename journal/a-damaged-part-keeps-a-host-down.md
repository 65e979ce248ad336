# A damaged part of `acks/` keeps a host down

Entry: new

**Found by** an independent tester (a model). With one bad bit in an old part, every start exits 2 and names the file. Nothing is lost.

**Cause.** A host reads all its acknowledgements at a start, and a damaged part is refused.

**Open.** No fix was tried, for lack of time. A missing part is already made up for from the logs, so setting the damaged one aside may be enough.

**Test.** `test_a_host_starts_though_an_old_part_of_its_acknowledgements_is_damaged` is expected to fail.
