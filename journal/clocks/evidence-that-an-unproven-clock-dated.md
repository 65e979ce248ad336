# Evidence that an unproven clock dated

**Problem.** A life whose clock was ahead, and never proven, stored its evidence under that date. If the clock was mended during a longer downtime, the next life's proof ended [the year's allowance](the-age-allows-for-any-downtime.md), and `age_s` was too young by the clock's error.

**Cause.** The proof is of the present time. It says nothing of the date on the disk.

**Fix.** A slot on the disk says whether the newest evidence bears a date that nothing proved. If so, the age after a later proof counts from the survey's start, until there is new evidence.
Keeping the year would have been simpler, but the promise allows that only until the proof. The slot costs two syncs in a life that has evidence before its proof.

**Test:** `test_the_age_is_not_too_young_after_a_clock_that_dated_evidence_ahead_is_mended`.

## A mark that was dated ahead

`mark` now refuses a time over ten minutes past both the computer's clock and the running stake's time. Before a survey's start it allows its first day, for rehearsals. The test is a row of `tests/fleet/test_marks.py`.
