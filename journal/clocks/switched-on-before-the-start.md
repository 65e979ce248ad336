# Stakes switched on early misdated the survey

Entry: T11

**Found by** an independent tester (a model). Six stakes with right clocks were tried 1.3 days before `start`. Every later reading
was dated 1.3 days in the future, and all six had a `clock` alarm for good.

**Cause.** A stake waited for the start only if it was under a day away. Otherwise it took its clock to be wrong, guessed a time and stored it.

**Fix.** Being early and having a slow clock look the same, so `engines/device/start.py` asks for evidence. A new stake waits unless
its clock is from before the program was written, or it hears two running stakes. One is not enough: a single stake with a dead
clock would start a whole workshop. A stake whose disk shows that it has run never waits; before, a clock that was under a day
before `start` silenced it.

**Cost.** A survey in which every clock is slow, but later than 2026, waits by those clocks. `--status` says for how long.

**Tests:** the three on the start in `tests/engines/device/test_station.py`.
