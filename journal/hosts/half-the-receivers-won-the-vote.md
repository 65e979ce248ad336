# Half the receivers won the vote

Entry: new

**Found by** an independent tester (a model), on real processes at 0838782. Three of six receivers were 16 m off from their first fix. The sound three were named, and 28 of 30 stakes were misleading to the end.

**Cause.** Each wrong receiver is charged apart, so a tie gives each about even odds, and noise or a late baseline tips it. Receivers that are left out cannot convict, so each exclusion made the next surer.

**Fix, in part.** `integrity.tied_m` also tries every split into two groups with one offset between them. If an even split is the best account of all, no receiver in it is left out, and each takes a doubt that holds the other account.
A receiver that was seen to jump is still left out, since that breaks the tie.

On 18 layouts with three of six or two of four off by 9 to 300 m, for 60 rounds, misleading stake-rounds fell from 2,657 to 48. Runs that still missed after round 10 fell from six to one.
On 18 with two of six off, little changed: one that had touched 90% fell to 87% for a round.

**Cost.** A tie closes the ground and names no receiver. Before, the sound half won in about a quarter of these runs, and kept it open.

**Tried and dropped.**

- Even splits alone. Two of six then passed for three of six, and three of 18 such runs closed most of their ground.
- A doubt of half the offset's square, which is its mean. Stakes average the receivers' doubts as if they were independent, and a 9 m offset missed for 8 rounds.

**Still open.** Three receivers that agree are believed until the baselines to the rest arrive: 9 of the 18 runs miss for up to six rounds at the start. Waiting for them would slow every sound survey's first map.
In one run with a 300 m offset, half the regions, each some hundreds of metres wide, missed to the end. A wrong majority among a stake's six nearest receivers wins.

**Tests.** `tests/stake/gnss/test_tied_receivers.py`. The first rounds are an expected failure there, and so are the other two cases in `tests/stake/gnss/test_receivers_that_are_believed.py`.
