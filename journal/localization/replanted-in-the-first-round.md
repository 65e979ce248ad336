# A stake that was replanted in the first round trusted its stored links

Entry: core-12

**Found by** an independent tester (a model), beside core-11. Stakes that were moved with a restart in the survey's first 75 s claimed 3 m while they were 19 m off.

**Cause.** The locator withheld a restarted stake's stored links only if the boot was later than 1.25 rounds. The sprint had stored links long before.

**Fix.** It goes by [the stake's past](../readings/a-stakes-past-is-decided-once.md), as do the first estimate of a later life, the recant on the handhelds' map and the times of its standings.

**Cost.** A stake that restarts so early ranges its links again before it claims a place.

**Test.** `test_a_stake_that_is_replanted_in_the_first_round_claims_nothing_from_its_stored_links`. On release 0.11.0 that survey still has a stake without a usable, true place after 40 rounds.
