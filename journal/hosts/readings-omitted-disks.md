# `readings` omitted disks without a word

Entry: L19

**Found by** an independent tester (a model): with `--data` unmounted it wrote 0 of 693 rows over an earlier list, and exited 0.

**Cause.** A folder that cannot be listed looked empty, and disks of unlisted stakes were passed over.

**Fix.** Both are named, and `readings` exits 1 whenever something could not be read whole. It also exits 1 if an acknowledged
reading is in no row, or if absent hosts may have held its only copies. An earlier list is then renamed, not replaced. Refusing to write was tried first,
but left a script that polls with a stale file.

Under faults, one call in 44 then exited 1 for a file that it could not open for a moment. A disk is now tried twice.

Another tester (a model) showed T2's mistake here: any wipe in the scenario excused a missing reading, even one that was yet to come. A wipe now counts only if it came,
after the reading, to a stake whose disk was read or that is still down. Such readings are counted in a note. A table that is cut short or an unreadable record no longer switches the test off.

**Tests:** `tests/cli/test_readings_copies.py`, and the last of `tests/cli/test_readings.py`.
