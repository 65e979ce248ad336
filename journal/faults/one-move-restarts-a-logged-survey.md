# One move restarts a logged survey

Entry: new

An independent tester (a model) replanted one of 42 stakes in a replayed log. Some 30 rounds later, 31 to 36 stakes began again, and were unusable for 15 to 18 rounds. No promise broke through that.

It came with [the fix for moved groups](groups-that-are-moved-outwards.md), and showed in 3 of 20 fresh runs.

**Cause.** The moved stake counted the links that it had not checked as holding, took itself for a rim, and warned two rings of stakes. It had not checked them for three reasons.
Links that had jumped were asked again in every round, though a log has no second row for them yet, and they went first. After a restart half the links waited 15 rounds. And a row that
the other end took was ignored if it was over four rounds old.

**Fix.** With a log, the link that was asked longest ago goes first, none waits, and any row that is newer than its link's counts. None of those 20 runs then closed over 5 stakes.
One of the three had another cause, which the redraw only hid: two links that lie across the move hold by chance, and pass for a group. That needs no log.

**Test.** `test_one_stake_that_is_moved_in_a_field_log_closes_few_others`.

## Mistyped rows

Another independent tester (a model) put 17 rows of 728 out by 10 m, and 30 stakes began again. The first of them has three such links. On two of them the wrong row is the first, so
the next two agree on a jump of 10 m, in opposite senses, while its other links hold. That is just what the rim of a moved group shows.

But the mesh tells them apart: after a move it fits the old range, and after a wrong row the new one. A jump to a range that fits where both ends stood before the vote no longer breaks its link.
`test_a_few_mistyped_rows_close_few_stakes` shows it.
