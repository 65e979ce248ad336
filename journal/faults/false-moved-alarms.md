# False `moved` alarms

Entry: new

**Found by** random campaigns. With a neighbour moved while 16 stakes near by were paused, a sound stake raised `moved` in 12 of 12 fresh runs.

**Causes.** Silent peers counted as broken links towards a sure vote, though a pause silences them as well. An alarm that waited for the new place compared it with the old one for a day, with no allowance for the ice.
And no alarm was ever taken back.

**Fix.** A vote is sure only if three links or more broke, and more than held. Otherwise the stake still begins again, but the alarm waits until its new place differs by more than the ice could have carried it.
A sure alarm is cleared if the new place is too near the old one to explain the broken links. The checkpoint now holds the place, so a group that was replanted has an old one to compare with.

**Cost.** An alarm that waits for the new place comes 30 rounds or more after the move of a group, and not at all if the stake finds no place. A replanted group whose links all hold or fall silent is closed, but not named.

**Tests.** `test_false_moves.py`, and `test_footing.py::test_a_group_that_is_replanted_is_named...`.

## Silent peers may hold

Beside a pause, three broken links still made a sure vote if the other peers were silent. A vote is now sure only if the broken links outnumber the silent ones and those that hold together.
On five fresh draws of `moved-beside-a-pause`, four had a false alarm before and none after. Of 20 fresh moves one has it, before and after, and as many moved stakes are named.

**Still open.** In that one a paused stake resumes, and most of its peers were moved together. It has the inputs of its own move until it finds its old place, and clears the alarm 8 rounds later.
Counting absent peers too changed nothing: it has four peers, and three were moved. An alarm that always waited for the new place would never come for a stake that finds none, so I did not build that. `resumed-beside-a-move` is an expected failure.
Larger groups do it more often: 3 of 12 fresh moves of 3 to 17 stakes had one or two false alarms at the rim, and those three had them before this change too.
