# An RTK receiver looked frozen

Entry: new

**Found by** an independent tester (a model), with a real stake on pseudo-terminals: with 1 cm of noise and five decimals of a minute, the `gps` alarm stood in 10 to 27% of rounds.

**Cause.** Five decimals are a grid of up to 1.85 cm, so sound fixes often repeat, and one repeat counted as frozen.

**Fix.** A repeat is still never used. The alarm waits for a run that rounding cannot explain, from the data sheet's `sigma_m`:
one repeat at the default 0.5 m as before, three at 0.1 m and 18 at 0.01 m or less. Using the repeats meanwhile was rejected, since a frozen RTK receiver would then be 37 cm stale at the default speed bound.

**Test.** `test_an_rtk_receiver_at_five_decimals_is_not_called_frozen_until_it_is`.
