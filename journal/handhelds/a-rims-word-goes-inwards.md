# The rim's word goes inwards

Entry: W12

**Problem.** A group that is carried out of earshot while running keeps its own links. [Its rim gave up its place](../faults/a-group-carried-out-of-earshot.md), but the stakes behind the rim had lost no peer.
In 24 of 24 fresh surveys, with 6 to 35 of 100 stakes carried 400 m, stakes misled to the end of the run: 4,974 stake-rounds after the 30 that are allowed.

**Fix.** A rim stake says how many links it lost as the news ended, counting only peers that also failed two rangings. Any stake without news whose own count and its peers' add up to five says so in turn, and publishes the survey's circle.
News of an anchor withdraws the record. Only stakes without news pass it on, so it cannot leave the group or outlive the cut.

| survey | 0.8.0 | now |
| --- | --- | --- |
| a group carried away: runs with stakes misleading after 30 rounds | 24 of 24 | 0 of 24; in the first 12 the last misleads 17 to 20 rounds after the move |
| 144 stakes, all receivers out for 50 rounds: open share, 12 seeds | 0.8872 | 0.8872 |
| 6 to 35 of 100 stakes in a partition without GPS for 45 of 90 rounds, 12 seeds | 0.862 | 0.815 |

**Why five links.** One false rim would close a whole survey while GPS is out. A heartbeat is lost one time in ten or more, so silence alone makes rims everywhere; failed rangings leave only outages.
One begins on a given link in the window of 32 rounds with odds of 0.008. By arithmetic, four links at one place would come in about one outage of GPS in twelve among 20,000 stakes, and five in under one in a hundred.

**The cost cannot be avoided.** Take a partition without GPS, and the same stakes carried off together at the same instant. Each member hears the same frames and gets the same ranges in both.
So a design that stops the second from misleading closes the first. Such a partition now closes whole after 10 to 20 rounds, where only its rim did. A storm is not affected, since a stake that hears nobody says and hears nothing.

**Not built.** A limit on the size of the group would keep a partition of thousands open. It needs a second flood to measure the piece before any stake closes, since a stake that reopened without news would break `widening`.
And it would be a guess about what cannot be moved. A limit on hops closes about half of such a partition, and leaves the middle of a large group wrong.

**Left.** A group that hung on fewer than five links was not closed, until [the roll call](../faults/a-roll-call-of-gps-stakes.md).

**Tests.** `test_footing.py`: `test_a_stake_deep_in_a_group...`, `test_stakes_that_die_as_gps_goes_out...`, `test_a_partition_with_gps_of_its_own...` and the test of heavy loss.

## Does the flood spoil recovery?

`storm-partition-small` missed `recovery` on its own seed once the flood was in. An independent tester (a model) ran seeds 1 to 8 with the flood and without it.
It missed on 3 with and 2 without. The members' median error in the last ten rounds was 0.65 m against 0.61, higher on five seeds and lower on two; so these runs show no effect. The flood changes what is published, not the belief.
`widening` held in all, and the open share was 0.886 against 0.917.
