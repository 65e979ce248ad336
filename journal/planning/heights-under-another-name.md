# Heights called `altitude` were dropped

Entry: new

**Found by** an independent tester (a model). A field survey on a slope of 15 degrees was solved as level, with 40% coverage at worst.

**Cause.** A near miss of a column was known only by its stem, and `z` has none in common with its usual names.

**Fix.** A table with no heights, and a column called `altitude`, `elevation`, `height` or the like, is refused. Taking the column for `z` could take a
pole's height for an altitude. The copy in a run's folder is read as it was.

**Test:** `test_heights_under_another_name_are_refused` in `tests/world/test_slips.py`.
