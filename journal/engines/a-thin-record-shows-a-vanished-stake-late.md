# A thin record shows a vanished stake late

Entry: new

**Open.** An independent tester (a model) found that `test_a_survey_is_judged_alike_from_under_half_of_its_rows` hid this, by giving both of its records one allowance for sleep.

**How it shows.** Of that run's nine vanished stakes, three are shown 5, 5 and 8 rounds later from the thin record than from the whole one. The rest are within a round.

**Cause.** The field tools allow for the longest time from any row to its `next_s`. A [thin record](a-seasons-record.md) puts `next_s` off, so that is 11 rounds, where the longest sleep was 6.

**Why it is not fixed.** A row that was put off looks like a sleep, so the record would have to state its longest real one. Allowing every record 11 rounds would only make the whole one as late.

**Test.** That test first compares the records under one allowance, which must hold. It then compares them as the tools read them, and expects the failure.
