# An I/O error while disks were copied ended a host

Entry: new

**Found by** reading the code, as the rest of K130.

**Cause.** The copies at a start or stop waited only for room, since an I/O error there may be a bad sector's, which never passes.

**Fix.** They are repeated for up to a minute, and so is the final dump. A host whose disk fails for longer still ends, a minute later than before.

**Test.** `an_io_error_while_the_disks_are_copied`.
