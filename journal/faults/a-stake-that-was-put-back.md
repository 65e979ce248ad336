# A stake that was put back raised no `moved` alarm

Entry: new

**Found by** an independent tester (a model), on real processes in 2 runs of 2. A stake was replanted by 18 m, restarted, and put back an hour after the move.
It raised no second alarm, and was misleading for up to 15 rounds. In the sim that happened in 6 of 7 runs, with moves of 11 to 36 m. A second move to a new place is named.

**Cause**, from the code. It came with the fix for [radios that come right](radios-that-come-right.md). A restart reloads the readings from before the first move, so the links count as returned.
`Footing._blames_radio` accepts a majority of such links before it asks whether they changed alike. Here some grew and others shrank, which no radio does.

**Fix.** Returned links speak for a radio only if all changed the same way. On eight fresh layouts in the sim, the second alarm came in none before, and in all after, within 4 to 23 rounds.
The tester's script passes on real processes. A stake whose neighbours all stand on one side can still pass for a radio: another tester showed that at a survey's rim, where `honest` held. That is open, with an expected failure, `..at_the_rim..`.

**Test.** `test_a_stake_that_is_put_back_after_a_restart_raises_the_alarm_again`.
