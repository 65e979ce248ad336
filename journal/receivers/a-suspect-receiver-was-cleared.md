# A restarted stake cleared the alarm about a receiver that was still 300 m off

Entry: new

**Found by** `test_faults_of_instruments_strike_real_processes`, on a redraw. A starved host was suspected first, but the sim does the same.

**Cause.** An alarm from an earlier life ended as soon as two witnesses did not convict the receiver. Their baselines were still loose, so they left it with a likely error of 18 to 41 m, and convicted it four rounds later.

**Fix.** Such an alarm also stands while the likely error is over ten times a link's. Nothing that a stake sends changes.

**Test:** that one, in `tests/engines/test_instrument_faults.py`.
