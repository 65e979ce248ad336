# A killed host lost its last rows of `handhelds/`

Entry: new

**Found by** an independent tester (a model). A host killed in round 109 had every estimate, and no handheld row for rounds 100 to 107.

**Cause.** `HandheldLog` held ten rounds, or a tenth of the run, in memory, and the record's journal does not carry this table.

**Fix.** On a host it writes each round's rows at once. The simulator, which is not killed and resumed, still gathers them.

**Test.** `test_a_killed_host_has_recorded_its_handheld_up_to_the_kill` in `tests/cli/test_handheld.py`.

**Cost.** One small file and its sync in each round, for each emulator that runs a scenario's handheld.
