# `check` says when missing traffic keeps it from judging

Entry: W27

**The problem.** A folder from a backup gets its acknowledgements back from other machines, but not its traffic. Normal points then count more results than the
record has exchanges. [Excusing that](traffic-that-check-did-not-miss.md) would hide a result that really was counted twice, and calling it `counted_twice` blamed sound readings.

**Fix.** It is neither. The verdict has a third state: the last line is `Cannot judge`, with the cause, and the exit code is 2. A breach elsewhere still gives 1.
An excess that remains after leaving out the readings of the hole is still `counted_twice`.

**A restore that nobody declared** looks like a machine that was off. It shows when a stake has a result from the middle of three rounds in which the folder has its machine off.
Only then are that machine's readings that touch such rounds left unjudged. Without that witness, any overloaded host would have turned real breaches into exit 2.

**Tests.** `test_a_restored_backup_excuses_no_normal_point` and the two after it, in `tests/record/promises/test_durable.py`.
