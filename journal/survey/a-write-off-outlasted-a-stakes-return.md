# A write-off outlasted its stake's first word

Entry: teams-15

**Found by** an independent tester (a model).

**How it showed.** A stake was written off as never planted. It then published for an hour without a range, and its waypoint stayed clear ground.

**Cause.** Every stake without a known place was dated to minus infinity, so any write-off covered it.

**Fix.** If such a stake speaks now, and was silent when it was written off, the write-off has lapsed. One that a crew wrote off while it spoke stays so, since they knew as much as the record does.

**Test.** `test_a_stake_that_is_heard_after_its_write_off_counts_again_though_it_has_no_place`.
