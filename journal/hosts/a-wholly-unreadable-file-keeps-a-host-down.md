# A file that is unreadable at both ends keeps its host down

Entry: new

**Found by** an independent tester (a model), on real hosts. With bad sectors over the whole of one stake's `-wal`, or of a copy of another host's log, every start exits 2 and names the file. Nothing is lost.

**Cause.** `refuse_unreadable` takes such a file for storage that is away, however long that lasts, and though the rest of its folder can be read.

**Open.** No fix was tried. That rule is what keeps [read errors that pass](../readings/failed-syncs-and-unreadable-sectors.md) from costing readings.

**Test.** `test_a_log_of_which_nothing_can_be_read_is_a_gap_if_its_folder_is_sound` is expected to fail.
