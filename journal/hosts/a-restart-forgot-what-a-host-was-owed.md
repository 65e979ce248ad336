# A restart made a host forget that it lacked its readings

Entry: spares-2

**Found by** an independent tester (a model). A host came back empty while both its keepers were down, and `route` rightly refused its folder. After one more restart, `route` led over a gap of 8 m, though no reading had come back.

**Cause.** Whether a host "had its own disk" was judged by the keys' votes alone. Those catch up from other machines than the logs do, so the second life found a whole disk.

**Fix.** A life that begins without its logs syncs a mark, `refilling`, both in the run and beside the disks, before it tells any host anything. Only the word of both usual keepers removes it.
The folder's refusal, the state in gossip and the wait for flat batteries all go by that mark. The lease still goes by the votes, since it asks whether the roster may be old.

**Rejected.** The newest report in `hosts/` as the mark. It is first written a second after the stakes start, and is lost with the run.

**Cost.** A restart no longer ends the refusal, even after the run's end. Start, replace or retire the keepers. A host that is still owed lingers for 15 s at the end, so that this works then too.

**Test.** `test_no_restart_makes_a_host_forget_that_it_is_owed_its_logs`.
