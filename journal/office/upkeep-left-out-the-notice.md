# Stakes that `upkeep` added lacked the fleet's notice

Entry: keeper-15

**Found by** an independent tester (a model).

**How it showed.** Three new stakes heard only each other, and ran on the fleet's first budget and speed bound.

**Cause.** `stake --write` put the newest notice beside a new file, and `upkeep --fleet` did not.

**Fix.** It does now. A stake that is itself asking for a notice still counts as an answer, which matters only if the folder `notices/` is left behind.

**Test.** `test_upkeep_gives_an_added_stake_a_readable_file_and_the_fleets_notice`.
