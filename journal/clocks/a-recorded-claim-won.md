# A recorded claim won at a lone boot

Entry: K135

**Left** when signatures were tied to the time. A claim had to pass at any time, since it is meant for a stake with a wrong clock. So a recording could set back a stake that had just booted alone.

**Fix.** A claim answers a frame of another time, which shows that time whole. So it is signed for the listener's time, in steps of two tolerances, as an answer to a challenge would be.
Of several such listeners it picks one at random. An echo in the claim itself would have cost bytes, and done nothing without a secret.

**Cost.** No bytes. Where many signed neighbours all have different times, each claim reaches only one. A recording still passes for up to five minutes, at a stake that never heard it.

**Test:** `test_a_recorded_claim_does_not_win_at_a_stake_that_has_booted_alone`.
