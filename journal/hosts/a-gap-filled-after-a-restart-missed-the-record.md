# Readings that came back after a restart never reached the record

Entry: spares-9

**Found by** an independent tester (a model). An empty host got its log from a keeper with three bad blocks, restarted, and then got the rest from the other. The stakes had it all, but `acks/` lacked 212 of 311 readings, and a crevasse left the list.

**Cause.** The list of gaps that had been passed over was in memory only, while the place beyond them was saved.

**Fix.** There is no such list now. What is due is worked out from what was saved: the bytes before that place which are neither recorded nor still a gap.
That also releases the end of a gap whose start is lost for good, which used to wait behind it. Such readings count as held back until they are recorded, so the field tools read them from the disks meanwhile.

**Cost.** A host whose logs have unrecorded spans reads all of `acks/` as it starts, so that no row is repeated. That happens once to a folder from a release that saved no spans.

**Test.** `test_a_gap_that_is_filled_in_a_later_life_reaches_the_record_once`.
