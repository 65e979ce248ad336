# `ask` went back in time while a stake stalled

Entry: hosts-9

An independent tester (a model) found it. A sleeping stake's row was carried forward only until its promised wake, and after that was passed on as stored. It is now carried to that wake.

Test: `test_answers_do_not_go_back_while_a_stake_is_late_for_its_wake`.
