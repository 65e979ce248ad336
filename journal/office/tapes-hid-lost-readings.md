# Tapes stood in for readings that an office had lost

Entry: teams-3

**Found by** an independent tester (a model).

**How it showed.** An office was restored without its spool, and took two tapes from one stake. That stake's two lost readings were never sent again.

**Cause.** A stake sends a count of its readings that have receipts. The office met it with any row under that stake's id.

**Fix.** It counts only rows that came by radio, since only those can have receipts. That leaves out tapes, lists, and a list's other value for one reading.

**Cost.** Readings that a restored office got back from a disk or a list come once more by radio.

**What failed.** I also asked that the office hold readings at the count's first and last seconds. Today's stakes give those times, but the parcel promises only a span, and a stake that gave any other would have sent its readings for ever. That was undone.

**What stays.** A reading that a wiped stake has lost for good still stands in for one that the office loses later. No rule at the office can see that, since the two counts are equal. Asking again whenever counts differ would make every such stake repeat its readings daily, and still miss this case.
It takes a checksum of the ids in each count. That changes what every stake sends, and what a stake with a hole can be held to, so it is [a known issue](../../docs/known-issues.md#a-stakes-loss-can-hide-an-offices).

**Tests.** `test_a_row_that_got_no_receipt_hides_no_lost_reading`, and the two after it.
