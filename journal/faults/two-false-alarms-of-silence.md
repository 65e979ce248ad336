# A false `lost` after a replanting, and a false `cut` after a storm

Entry: new

**A stake that was replanted far off** called its old neighbours `lost` after 14 hours, as their only witness. This was known, as a part of K54.
One that has heard none of its last life's neighbours now needs another witness. A further restart at the new place can still bring the alarm.
Test: `test_a_stake_that_is_replanted_far_off_does_not_call_its_old_neighbours_lost`.

**Sound links were `cut` in the first round after a storm,** for two or three rounds. A redrawn test showed it. The exchanges that had failed in the storm counted once the far end was heard again and other links answered.
Those from a lull of the stake's own no longer count. Test: `test_links_that_tear_meanwhile_are_cut_within_30_rounds[silence-45]`.
