# Real stakes take no head start

Entry: new

**Known** as K43 and K137: [a lost disk with a clock at zero](../clocks/lost-disk-and-wrong-clock.md) takes the first hour's head start again, and passes the budget.

**Fix, in part.** A real stake's budget refills at the flat rate from its boot, whatever its clock says. That is where a duty cycle binds. Its first map comes later than a run's: by 0 to 16 rounds in the earlier measurement.

**Runs still have the bug.** With the flat rate in every engine, its test passed, but 5 of 382 other tests failed: three of `test_anchors.py`, one of `test_turns.py` and one of `test_bad_receivers.py`.
They were not traced one by one, and their limits were not loosened. At that rate dozens more would fail, so the change was undone there.

**Test:** `test_a_real_stakes_budget_outlasts_the_loss_of_both_disk_and_clock`.

## A run's stakes repay it

A stake that learns that it booted long after the start gives back the lead that it took, before it sends any more. Calm runs are unchanged.
Of 20 runs with a wipe and a reset in rounds 4 to 90, all ten that hit a quarter of the stakes keep the budget. Five of the ten that hit all still pass it, by 2% at most, and an independent tester (a model) found 3%.
Those stakes spend before any receiver's word arrives, or are off by too little to be corrected. Earning the head start from that word would be exact, but would delay every first map. It was not built.

**Tests:** `test_the_budget_outlasts_the_loss_of_both_disk_and_clock`, and the expected failure `very_early_and_late_in_the_first_hour`.

**Later:** [the head start rests on the word of planting](the-head-start-rests-on-the-word-of-planting.md), which replaces all of this.
