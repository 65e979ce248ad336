# An older file from the same import took a hazard away

Entry: teams-6

**Found by** an independent tester (a model).

**How it showed.** The briefing's `ground.json` was copied over one that had a moulin which was recorded since. The handheld dropped the moulin, and said `GO`.

**Cause.** Files were ordered by the record's present, which `hazard` does not advance. The present also goes on in a copy that gets no news, so a stale laptop's file could pass for the newest.

**Fix.** Recorded hazards are not ordered at all. The file lists withdrawals, and a handheld keeps each hazard by its id until one names it. Other bars go by the file's edition: the time of its newest news, and then the time at which it was written.

**Cost.** An office on 0.11.0 cannot withdraw a hazard from a newer handheld, so it must be upgraded first. Two files from one record now differ in their editions.

**Tests.** `test_only_its_withdrawal_ends_a_recorded_hazard` and `test_a_file_that_was_written_from_no_more_news_takes_no_bar_away`.
