# It takes a quorum of anchors to show an outage

Entry: W12

**Problem.** After [the roll call](a-roll-call-of-gps-stakes.md), any call kept a piece open, and two callers outweighed any rim. So a group kept its old place for good if it was carried off with two receivers that
stopped then, or with any receiver in the middle of an outage.

**Cause.** The record named one caller, or "several". But a stake knows which anchors it had, and in an outage all of them call.

**Fix.** The record lists the newest call of each of the stake's anchors, six at most. Word of the anchors dates from the time since which more than half have called. Of two pieces with the same anchors, only one can have that.
The rule that kept a receiver from calling if it had died early is gone: an anchor that was overdue when the news ended has no vote.

| option | |
| --- | --- |
| All anchors must call | One GPS stake that restarts or dies in an outage would close its district. Not built. |
| A mask of callers since the news ended | It cannot show that a caller has gone in the middle of an outage. Not built. |
| **The newest call of each, and a majority** | Chosen. |

A quorum's first calls come from further off than the nearest anchor's. So once one anchor calls, a stake waits 1.6 rounds longer for each hop beyond three to its middle anchor. A rim of five lost links does not wait.
A record that changes only by a call is worth one frame, or two among few peers, where it was worth three.

Each row is six fresh surveys of 81 stakes with five receivers outside the group. A group has 8 to 24 stakes.

| | before | now |
| --- | --- | --- |
| carried off with no receiver: the last round that misleads | 13 to 21 | 13 to 21 |
| with one that stops then | 18 to 24 | 13 to 24 |
| with two | to the end | 14 to 24 |
| with one or two, 30 to 40 rounds into an outage | to the end | 15 to 21 |
| 90 rounds of outage: open share | 0.951 | 0.954 |
| the same, as four neighbours die | 0.909 | 0.910 |
| an outage in one survey of 576 stakes with seven receivers | 0.983 | 0.983 |

On seeds 1 and 2 of seven grounds of the scoreboard, this and the changes to `moved` and `lost` together moved the open share by 0.002 or less, except on `return-after-surge` (0.630 to 0.623).

## The limit

Take a piece that holds most of its stakes' anchors. In one history all receivers stop as the stakes outside the piece die. In the other the piece is carried out of their earshot, and its receivers stop at that instant.
Its stakes get the same frames and ranges in both, and no fixes. So a design that closes the second closes the first, and with it a whole survey whenever a stake or link fails during an outage of GPS.
Among 20,000 stakes some link fails in every outage. What is left of the fault is a crew that carries off most of a district's receivers, switched on and with no sky.

**Tests.** `test_isolation.py`: `test_two_receivers_that_stop...` and `test_receivers_that_are_carried_off_during_an_outage...` fail without the change. `test_neighbours_that_die_together...` is the first history.

## A rim outweighs all but a full roll call

That limit was too wide (K22). In its first history, every receiver that is alive calls. So five links that were lost as the news ended now close a piece if any one of its anchors has not called.
The cost: if a GPS stake dies with several neighbours just as all fixes stop, its district is closed until they come back. `test_a_group_that_is_carried_off_with_most_of_its_receivers_closes` fails without this.

I also tried it for links that are lost in the middle of an outage, as one anchor's calls end. That closes the carried group, but also the majority that stays when a few are carried off, which `test_receivers_that_are_carried_off_during_an_outage...` wants open.
The two have the same inputs, so that case stays an expected failure.

## Both sides close

A wrong region is worse than closed ground, so that choice is now reversed. A rim also counts if it formed as one anchor's calls ended. The test of the side that stays now wants it covered, and open once fixes return.

**Cost,** found by an independent tester (a model). A storm over some anchors in the middle of an outage makes the same rim, so the ground beside it is closed until fixes return: 15 of 32 stakes, against 1.
I tried giving stakes their carried regions back after a full roll call. Only eight reopened, and each broke `widening`, since it tightened without evidence. It is the expected failure `though_an_outage_of_gps_goes_on`.

A second attempt failed too. A rim's stake flooded the time at which three quarters of its lost links were back at their old lengths, with all its anchors calling. That voided older counts, and stakes then took their carried regions back as new evidence.
In two surveys of 32 stakes with eight receivers, fixes ended in round 40 and half were silenced in rounds 75 to 100. In round 170, 0 and 2 were usable, of 32 and 29 before the storm. No promise broke. I neither traced why they stayed closed, nor ran these surveys without the change.

**Left.** A group still keeps its old place where too few stakes of its rim had an anchor outside it: `takes_all_its_anchors_along`. Heeding any rim would close a whole survey for one storm.
