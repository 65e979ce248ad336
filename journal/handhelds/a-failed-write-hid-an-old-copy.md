# A failed write at boot hid that a card was an old copy

Entry: keeper-11

**Found by** an independent tester (a model). Both banks of a gap booted on copies that were 50 minutes old, with cards that were full until their first wake. A handheld showed the gap as clear.

**Cause.** The boot stored its hole, and ignored a failure. The stake learnt of holes only by reading them back, and the next clock entry covered the outage up for good.

**Fix.** `PatientDisk` stands between a stake and its disk. A commit of slots alone that fails shows at once, is tried again at each wake, and goes with every later commit. So no clock entry can reach the disk without the hole.
That mends every slot, where handing this one over in memory would have mended one. Slots that go with readings are left to the ledger, since they describe rows that were not stored.

**Cost.** One more call for each use of the disk.

**Test.** `test_a_hole_that_cannot_be_stored_at_boot_is_stored_once_the_disk_works`.
