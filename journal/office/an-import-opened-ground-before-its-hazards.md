# An import opened an office's ground before it took its hazards

Entry: teams-7

**Found by** an independent tester (a model).

**How it showed.** `import office sticks --out new` was killed while it read the sticks. The new folder passed for whole, and routed over a recorded moulin.

**Cause.** Hazards were carried last, by the command, after the rows were committed. The mark of real stakes came late too, so such a map would never have expired.

**Fix.** The hazards of all offices among the sources are taken and counted before any row, even those of an office that is too damaged to give rows. A folder states its origin before it gets the rows that have it. A failure to write a hazard ends the import.

**Cost.** None that shows.

**Test.** `test_an_import_that_is_killed_at_any_write_opens_no_hazard` judges a copy of the folder after each write.
