# The battery's days assumed a sleep that never came

Entry: K116

**Found by** an independent tester (a model). A provisioned stake reported 62 days, though its computer was awake throughout and would last under 9.

**Cause.** All time between wakes was charged as suspended, and `provision` could not write `devices.suspend`.

**Fix.** Only time inside the suspending command counts so. `provision` takes `--suspend`, and says what its absence costs.

**Test:** `test_a_computer_that_stays_up...` in `tests/engines/device/test_sleep.py`.
