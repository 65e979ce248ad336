# A clock that was 29 hours off passed for right

Entry: new

**Found by** an independent tester (a model). A stake restarted with its clock 29 hours fast. It raised no alarm, never mapped again, and misdated 8 readings.

**Cause.** A frame's tick goes round in 1,365 tolerances. Any time near a whole number of turns from the survey's agreed with it, and was even proven by it. One large error in 680 is such.

**Fix.** Of two times that are a turn apart, one is over a turn old. A stake whose time is that old states it whole every 128 rounds, and a statement that is turns off starts an election. If a turn may
have passed while it was off, it does so at once, takes no reading until a neighbour's whole time agrees or five rounds have passed, and lets only a whole time prove its own.

**That slowed every wipe in an old survey,** as `test_a_pile_on_fast_ice...` showed: 21, 21, 18 and 17 rounds to reopen on seeds 1 to 4, against 17, 18, 15 and 17. The wait for a whole time was not the cause, but the statements
and their answers, which took bytes from the refill. A new disk now waits for nothing, and states its time early only if it has no place after eight rounds, as a stake that is turns off has not: 18, 17 and 15 on seeds 1 to 3.

**What lost.** Scrambling the tick with the number of the turn only moves the false agreements about, and one of them is enough to prove a wrong time, which then wins the election.

**Cost.** None in a survey's first 29 hours. Then a frame of 51 bytes in 128 rounds, 0.3% of the default budget. A clock that is whole turns behind, or turns off on a new disk, is found only by the next statement, and may misdate readings until then.

**Tests:** `test_a_clock_that_is_whole_turns...` and `test_a_clock_that_is_a_whole_turn_behind...` in `tests/stake/test_clock.py`.
