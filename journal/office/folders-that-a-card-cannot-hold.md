# A FAT card could not hold some stakes' folders

Entry: new

**Found by** reading the code. `a1` and `A1` would be one folder there, and `N:3` none. No real card was tried.

**Cause.** A folder's name followed the rules of Linux.

**Fix.** An id that FAT or Windows refuses, or takes for another, gets the name of its disk. `stake --write` looks under both names, so older fleets still work.

**Test:** `test_a_fat_card_can_hold_every_folder` in `tests/fleet/test_provision.py`.
