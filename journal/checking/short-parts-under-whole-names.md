# A short part passed for the whole one of its name

Entry: upkeep-7

**Found by** an independent tester (a model). `check` of a backup of a running folder turned its journals into parts. `cp -au` then left those in place, and `check` called the sound run broken, with 56 of its 119 acknowledgements.

**Cause.** Readers asked only whether each listed part existed. Each command also had its own choice of the tests for a torn copy.

**Fix.** `record/whole.py` opens the record for all commands. It holds each part against its writer's list: by the time of the last row, which lists always had, and for readings and alarms by a count too, on a new `rows` line that earlier releases pass over. A host that rejoins on such a copy records its readings again.

**That was not enough.** `check` also adds to the backup's lists, so `cp -au` left those too, and the case still failed. What is made from a journal now gets the journal's time, so the copy replaces it. In a finished folder, `check` also goes by the counts in the estimates.

**Rejected.** `check` cannot tell a copy from a killed host's own folder, whose journals it must turn into Parquet for other readers.

**Test.** `tests/record/test_whole.py`.
