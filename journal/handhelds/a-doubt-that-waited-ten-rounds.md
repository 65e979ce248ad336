# A doubt that waited ten rounds

Entry: new

**Found by** `test_a_stake_whose_two_long_paths_fit_another_side_is_never_usable_there`, after a redraw. One stake was usable and 16 m off in rounds 15 to 19.

**Cause.** Two of its five links are blocked, and its one sound link that disagrees is blamed and leads to a peer with no place. [The doubt for that](../localization/each-doubt-once.md#what-the-slack-had-hidden) counted only once the mode was ten rounds old.
This mode was usable at six.

**Fix.** While such a blame stands, the doubt counts from the mode's first round.
