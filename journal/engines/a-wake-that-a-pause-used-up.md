# A pause used up a stake's promised wake

Entry: new

An independent tester (a model) found that after two-round pauses, stakes missed `next_s` by seconds, and `check` called `honest` broken.

Rousing a stake overwrote the instant that it had asked for. If the earlier wake fell in a pause, it next woke in its slot, which could be later than it had promised.
The instant is now kept, and used if it would pass before the next slot. Always going back to it was rejected: a roused stake could then sleep for up to an hour after the pause.

Test: `test_a_stake_that_is_roused_into_a_pause_still_wakes_when_it_said`.
