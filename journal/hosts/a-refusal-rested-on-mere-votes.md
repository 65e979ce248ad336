# The refusal of a key rested on mere votes

Entry: new

**Found by** an independent tester (a model). A reading was refused because its key "already names another". After one home lost its disk, the rival was refused too, and the first reading then took the key.

**Cause.** A claim was refused as soon as a rival had most of the votes. A home that returns learns only winners again, so its vote was cast anew.

**Fix.** Whoever sees the outcome announces the winner, its own reading or the rival, and no verdict is given until a majority has synced that. A claim's packet already had a field for it, so we kept the packets' version. That was wrong: an independent tester (a model) showed that 0.9.0 ignores the field and syncs the loser, which refused up to 3 of 40 raced keys to both readings. The version is now 4.

**Cost.** A race's loser waits one more round trip, and a refusal needs most of the key's homes, as a grant does.

**Test.** `test_a_reading_that_was_refused_for_a_rivals_votes_stays_refused_after_a_lost_disk`.
