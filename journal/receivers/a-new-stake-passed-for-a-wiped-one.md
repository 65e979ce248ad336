# A new stake used a receiver that no mark had proven

Entry: core-16

**Found by** an independent tester (a model). Nine real stakes had marks that were five days old, and receivers on a wrong datum. Each was given `--planted`. All claimed about 3 m, and were 12 m off.

**Cause.** The check of the mark took `just_planted` for the word of planting. A real stake set that only if its budget also earned a head start, which fleets lack by default. So a new stake passed for a wiped one, whose proof may have gone with its disk.
The same held for a stake that was switched on less than an hour before the start.

**Fix.** The check goes by [the stake's past](../readings/a-stakes-past-is-decided-once.md), and the budget has a flag of its own.

**Cost.** A new fleet whose marks are stale has no places until it is marked again. The manual always said so.

The tester's script put an older mark in place of a newer one, which is now refused. With the newer one deleted first, it shows the bug on 0.11.0, and no stake has a place on this tree.

**Tests.** `test_a_new_stake_awaits_a_fresh_mark_with_or_without_a_head_start` and `test_a_stake_has_seen_the_start_only_if_its_timer_took_it_there`.
