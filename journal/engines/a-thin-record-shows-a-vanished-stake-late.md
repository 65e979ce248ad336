# A thin record showed a vanished stake late

Entry: new

**Found by** an independent tester (a model). `test_a_survey_is_judged_alike_from_under_half_of_its_rows` hid it, by giving both of its records one allowance for sleep.

**How it showed.** Of that run's nine vanished stakes, three were shown 5, 5 and 8 rounds later from the thin record than from the whole one.

**Cause.** The field tools allow for the longest time from any row to its `next_s`. A [thin record](a-seasons-record.md) puts `next_s` off, so that was 11 rounds, where the longest sleep was 6.

**Fix.** A row is put off to a time that follows from its own `t_s` and `age_s`, so readers can tell it and leave it out (`record/pulse.py`).
The sim writes each stake's longest sleep as it is. A row that a crash or a pause cuts short is put off for no longer than that. No format changed.

**What failed.** Putting no row off beyond its stake's longest sleep needs no change in readers, but kept 68% of the rows, where the test asks for under half.

**Cost.** A few more rows for each stake.

**Test.** That test, which now also compares the records as the tools read them.
