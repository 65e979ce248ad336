# A false `lost` after a replanting, and false `cut` alarms

Entry: new

**A stake that was replanted far off** called its old neighbours `lost` after 14 hours, as their only witness. This was known, as a part of K54.
One that has heard none of its last life's neighbours now needs another witness. A further restart at the new place can still bring the alarm.
Test: `test_a_stake_that_is_replanted_far_off_does_not_call_its_old_neighbours_lost`.

**Sound links were `cut` in the first round after a storm,** for two or three rounds. A redrawn test showed it. The exchanges that had failed in the storm counted once the far end was heard again and other links answered.
Those from a lull of the stake's own no longer count. Test: `test_links_that_tear_meanwhile_are_cut_within_30_rounds[silence-45]`.

**A stake in a calm crowd was `cut` beside a handheld,** which closed two thirds of its map. Another redrawn test showed it. The failure detector took no account of the map's pulses.
A silence now proves nothing while that stake's pulses are heard. Test: `test_a_listener_of_a_crowd_that_restarts_as_it_falls_silent_is_off_the_map_in_time`.
