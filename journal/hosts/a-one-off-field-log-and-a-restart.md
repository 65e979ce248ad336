# A one-off field log gives no places after a restart

Entry: new

**Found** while testing K128. This is open. A lone host of six stakes, five with GPS, has a field log whose rows are all from time 0. It is killed and started again.
No stake had a place 130 wakes later, not even a receiver, whether `--data` was kept or lost. Without the log, the stake that has no GPS has its place within 40 wakes.

**Cause.** Not traced. The first guess was that restored readings never reach the estimator. That does not explain the case with its disks.

**Test.** `one_off_field_log`, whose two cases with the log are expected to fail.
