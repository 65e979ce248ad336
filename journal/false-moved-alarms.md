# False `moved` alarms

Entry: new

**Found by** random campaigns. With a neighbour moved while 16 stakes near by were paused, a sound stake raised `moved` in 12 of 12 fresh runs.

**Causes.** Silent peers counted as broken links towards a sure vote, though a pause silences them as well. An alarm that waited for the new place compared it with the old one for a day, with no allowance for the ice.
And no alarm was ever taken back.

**Fix.** A vote is sure only if three links or more broke, and more than held. Otherwise the stake still begins again, but the alarm waits until its new place differs by more than the ice could have carried it.
A sure alarm is cleared if the new place is too near the old one to explain the broken links. The checkpoint now holds the place, so a group that was replanted has an old one to compare with.

**Cost.** An alarm that waits for the new place comes 30 rounds or more after the move of a group, and not at all if the stake finds no place. A replanted group whose links all hold or fall silent is closed, but not named.

**Tests.** `test_false_moves.py`, and `test_footing.py::test_a_group_that_is_replanted_is_named...`.
