# Quiet neighbours waited for each other

Entry: new

**Found by** the test suite, after a redraw. A sound, settled stake went 10 or 11 rounds without evidence, and `status` called it silent.

**Cause.** A heartbeat is due after ten rounds, but went out only on a beat, and a beat waits for a frame. So frames bunch, and neighbours that had spoken together were all late together.

**Fix.** A settled stake wakes in the round of its heartbeat.

**Tests.** `test_rest.py`: `test_a_settled_stake_is_never_quiet_for_longer_than_a_heartbeat`.

**Cost.** None that shows. On two calm surveys of 60 stakes, settled stakes sent 1,975 and 2,061 bytes an hour, from 2,016 and 2,091. The share of their rounds that count as silent fell from 0.045% to 0.01%.

**What was left.** I took the rest for lost frames, but it shows without loss, once in 5,000 rounds of stakes. A sleeping stake takes no evidence from frames that come before its beat,
and if all its peers spoke just then, the next can be ten rounds later.

A sleeping stake now notes which peers have not spoken since its last evidence. Each must speak within ten rounds, and the last of them wakes it to make a new estimate.
`test_no_settled_stake_is_without_evidence...` shows it. Lost frames can still leave a stake without evidence, and its `age_s` then says so.
