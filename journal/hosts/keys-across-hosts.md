# One key, one reading, with no coordinator

## Problem

`submit --reading KEY` promises that KEY is the reading's id. The two stakes of a link refuse a second meaning for a key,
but a key that is reused on a distant link meets neither them nor their hosts. In the audit's `hosts --seed 1`, 17 keys
named two readings each, and for 7 of them both clients had been told that theirs was acknowledged.

Two sides of a partition cannot both accept new keys and both be sure of them. So the choice is which submits wait, and
the rule that a dead machine stalls nobody else limits it.

## Options

Only the last was built. The shares are arithmetic, for a random key and 27 machines.

| | keys that wait with 1 machine down | with 2 | with 3 | packets a key |
| --- | --- | --- | --- | --- |
| each host refuses what it has seen (as before) | none, but keys can be doubled | | | 0 |
| ask every host | all | all | all | 52 or more |
| one home by hash | 3.7% | 7.4% | 11% | 2 |
| a home, and its buddy if it is silent | none, but a cut between the two doubles keys | | | 4 |
| a majority of three homes | none | 0.9% | 2.5% | 12 |
| **a majority of five homes** | none | none | 0.3% | 20 |

Five homes cost nothing that grows with the number of machines, and only submits pay it: measured readings have ids
that are made from their link.

## Design

A home votes for the first reading that it hears of, and syncs the vote. That alone is safe while disks last, but a replaced
machine forgets. With three homes, one that was down during the first claim and one that was replaced afterwards would
grant the key again. Refusing on any contrary vote would stop that, but would also let the loser of a race lock out the
winner's retries. So there is a second step: the winner tells the homes that it has won, and one home that says so
outweighs any number of mere votes. A majority waits a second for the remaining homes, in case one of them knows this.

There are no ballots, so a race that splits the votes three ways wastes the key. Full Paxos would rescue it, for a case in
which the user has already made a mistake.

## Result

The same audit run now finds no doubled key, and 743 submits exit 0 against 736 before.

The price is paid in partitions. A few machines that are cut off together used to accept submits among themselves, and now
accept almost no new key until the cut heals. A wrong acknowledgement seemed worse than a late one.
