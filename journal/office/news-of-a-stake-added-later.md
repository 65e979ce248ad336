# News of a stake that was added later stayed unmet

Entry: new

**Found by** an independent tester (a model), by reading.

**Cause.** A row of `news` about a stake that the scenario lacked had no `about`. It stayed beside the whole row of the next import, and nothing could meet it.

**Fix.** Such a parcel gives no `news` until the stake is added. Until then it counts as lost, which keeps its ground closed.

**Test:** `test_news_of_a_stake_that_is_added_later_leaves_the_same_rows_as_if_it_had_been_there` in `tests/office/test_sources.py`.
