# A tape's fraction of a second crashed `import`

Entry: public-43

**Found by** an independent tester (a model).

**How it showed.** A phone's form wrote `09:30:12.345Z`, and `import` ended in a traceback without taking its other sources.

**Cause.** Readings are dated in whole seconds, and tapes were not cut to those.

**Fix.** They are now. A spreadsheet's serial date would then pass for the survey's first day, so `import` prints the first and last date of each table.

**The same kind.** Python reads `09.30` as 09:00:00.3, which dated tapes, marks and hazards up to 59 minutes early. All four readers of dates now go through `times.iso_date`, which refuses that.

**Tests.** `test_a_tapes_time_may_have_a_fraction_of_a_second_and_import_says_when_they_were_taken`, and `tests/test_times.py`.
