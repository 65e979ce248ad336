# A claim counted a vote that had gone with its home's disk

**Problem.** One lost disk could give a key to two readings. Take homes A to E. A claimant has word from A and B that they have synced its winner. A loses its disk, and catches up from C, D and E, which know nothing.
The claimant then reaches C, counts three, and grants. But only B and C know, so A, D and E grant the key again while those two are away.

I saw it while checking the argument for replacement. The simulator did not, and `test_a_claim_does_not_count_a_vote_that_went_with_its_homes_disk` showed it at the first try.

| option | why not |
|---|---|
| drop a home's votes when the claimant hears its new life | it may not hear it |
| let votes expire, and make a new life wait that long | an overloaded cluster would grant nothing |
| a second round of confirmations | the same race fits in that round, with two lost disks |
| crash vectors (Michael and others, 2017) | chosen |

**Fix.** A vote names the chain of lives in which its voter knows each home. A home's vote is asked for again if another voter knows it otherwise. A new life has met some member of every majority. If that was before the member's vote, the claimant learns of it; if after, the new life has the winner. It costs 40 bytes a vote.
