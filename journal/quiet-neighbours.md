# Quiet neighbours waited for each other

Entry: new

**Found by** the test suite, after a redraw. A sound, settled stake went 10 or 11 rounds without evidence, and `status` called it silent.

**Cause.** A heartbeat is due after ten rounds, but went out only on a beat, and a beat waits for a frame. So frames bunch, and neighbours that had spoken together were all late together.

**Fix.** A settled stake wakes in the round of its heartbeat.

**Tests.** `test_rest.py`: `test_no_settled_stake_is_without_evidence...` and `test_most_estimates_are_carried_forward...`.

**Cost.** None that shows. On two calm surveys of 60 stakes, settled stakes sent 1,975 and 2,061 bytes an hour, from 2,016 and 2,091. The share of their rounds that count as silent fell from 0.045% to 0.01%.
That rest is probably lost frames.
