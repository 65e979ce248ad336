# Absurd settings were signed

Entry: new

**Found by** an independent tester (a model). `settings` took `radio.range_m=0.09` and `ranging.exchange_bytes=1000`.

**Cause.** It checked only that a notice could still be passed on, and readings protected.

**Fix.** `fleet/slips.py` refuses a value far outside what hardware has, ranging that would take over a quarter of the budget, and a range that leaves over a quarter of the plan's stakes short of three links. What was provisioned is always allowed, and so is calling a notice off. The limits are judged, not measured.

**Test:** `test_a_slip_of_a_unit_or_a_digit_is_not_signed` in `tests/fleet/test_settings.py`.
