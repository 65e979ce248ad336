# The main job printed "missed: nothing" with `recovery` broken

Entry: tests-3

**Who found it.** An independent reader (a model), in the output of a whole run.

**How it showed.** `python -m benchmarks.main_job` printed a check in which `recovery` was broken, then "missed: nothing", and exited with 0.
That promise had broken in the last four whole runs, though the open share counts only if every promise holds.

**The cause.** The script made its own list of misses, and left `recovery` out on purpose, as the tests' rates did.
The same list overlooked a handheld that passed its budget, a record that was cut short or lacked rows, and everything that the twin broke.

**The fix.** One function names all that the check found, in both runs. A check that does not hold can no longer give an empty list.

**The cost.** The main job now exits with 1 on release 0.11.0's stake, and will until it recovers in time.

**The test.** `test_the_job_fails_on_all_that_the_check_finds`. Five of its eleven cases fail without the fix.
