# A clock that was 29 hours off passed for right

Entry: new

**Found by** an independent tester (a model). A stake restarted with its clock 29 hours fast. It raised no alarm, never mapped again, and misdated 8 readings.

**Cause.** A frame's tick goes round in 1,365 tolerances. Any time near a whole number of turns from the survey's agreed with it, and was even proven by it. One large error in 680 is such.

**Fix.** Of two times that are a turn apart, one is over a turn old. A stake whose time is that old states it whole every 128 rounds, and a statement that is turns off starts an election. If a turn may
have passed while it was off, it does so at once, takes no reading until a neighbour's whole time agrees or five rounds have passed, and lets only a whole time prove its own.

**What lost.** Scrambling the tick with the number of the turn only moves the false agreements about, and one of them is enough to prove a wrong time, which then wins the election.

**Cost.** None in a survey's first 29 hours. Then a frame of 51 bytes in 128 rounds, 0.3% of the default budget, and two or three after a wipe. A clock that is whole turns behind is found only by a neighbour's next statement, and may misdate readings until then.

**Tests:** `test_a_clock_that_is_whole_turns...` and `test_a_clock_that_is_a_whole_turn_behind...` in `tests/stake/test_clock.py`.
