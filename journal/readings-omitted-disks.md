# `readings` omitted disks without a word

Entry: L19

**Found by** an independent tester (a model): with `--data` unmounted it wrote 0 of 693 rows over an earlier list, and exited 0.

**Cause.** A folder that cannot be listed looked empty, and disks of unlisted stakes were passed over.

**Fix.** Both are named, and `readings` exits 1 whenever something could not be read whole. Such a list does not replace an earlier one.

**Tests:** `test_a_missing_folder_unlisted_disks_...` in `tests/storage/test_copies.py`, and the last of `tests/cli/test_readings.py`.
