# A neighbour that had caught up was listed as differing for four hours

Entry: new

**Found by** the rehearsal of a change of settings, which failed in one of three CI runs: its stakes never all agreed. That run's logs were lost.
In 18 runs on an overloaded machine none failed, but three ended only after about 385 of the scenario's 500 minutes.

**Cause.** In those three, one stake heard the returning one's old release, and no later advert of it. It listed the difference until it forgot that neighbour, after four hours.
The seeded outage of that link begins at minute 148. This left the test 110 minutes, so it does not by itself explain the failure, which was not reproduced. Other suspects, which these runs did not show: the doubted clock, the note of a pending notice, and the wait for the date.

**Fix.** A difference that was heard for under an hour is listed only until the next advert is overdue, which is after an hour. Nothing changes on air.

**Cost.** In its first hours, a lasting difference can drop off the list while an advert is lost.

**Test:** `differed_briefly` in `tests/fleet/test_settings.py`.
