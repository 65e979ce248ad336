# A stake booted on a damaged log, and wrote over sound commits

Entry: L18

**Found by** an independent tester (a model), on real processes. With one bad bit in a stake's `-wal`, and the other end's disk lost, 4 of 9 acknowledged submissions were gone.

**Cause.** SQLite takes a bad frame for the log's end. `readings` looked for that, but the stake did not.

**Fix.** A stake checks its log before SQLite opens it. A damaged one is set aside, and the rows of the commits behind the damage are kept if they pass their checksums. The tester's script now passes.

**Test.** `test_a_stake_that_boots_on_a_damaged_log_sets_it_aside_and_keeps_the_commits_behind`.

**Cost.** Each boot after a kill sums about 70 kB.
