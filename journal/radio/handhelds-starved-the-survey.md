# Handhelds starved the survey, so services now have shares

Entry: air-2

**Problem.** An independent tester (a model) ran 20,000 stakes with collisions, frames of 128 bytes, a four-hour storm with a lossy fringe, and ten handhelds. Each of those worked alone. Together the usable share fell from 99% to 76% in the storm, and to 48% two hours after it.
The closed patches lay within the lease's 2 km of a handheld, kilometres from the storm. A cut of 2,500 stakes with three handhelds showed the same.

**The wrong guess.** A busy stake under a lease sets 60% of its refill aside for the map, so that share was blamed. But the starved stakes were calm, and tiles took almost nothing.

## The trace

I logged every wake of that cut by kind of frame. The storm lasts from round 120 to 240. Bytes are for each stake and round, of the 140 that there are.

| rounds | the survey's frames | ranging | pulses at wakes | tiles and words | relays between wakes | no news of an anchor for 20 rounds | unusable |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 to 120 | 46 | 8 | 7 | 13 | 7 | 0% | 0.5% |
| 140 to 160 | 21 | 13 | 22 | 21 | 45 | 9% | 0.6% |
| 160 to 180 | 11 | 6 | 20 | 11 | 74 | 24% | 4.9% |
| 180 to 200 | 8 | 2 | 17 | 4 | 83 | 75% | 16% |
| **180 to 200, with shares** | 24 | 17 | 23 | 20 | 33 | 3.5% | 1.2% |

The figures for news include the stakes in the storm.
A pulse that carries a doubt is relayed at once, and alarms of the map could spend the whole bucket. They did so several times between two wakes, so the survey found the bucket empty and saved for a frame that it never could pay for.
Beacons stopped. After 20 rounds without them, stakes took themselves for [a group that was carried off](../faults/no-roll-call.md) and closed. Each then recanted, which made more doubts to relay. In round 240, 56% were usable.
The same want of bytes began [the false moves](../faults/only-its-own-ranges-restart-a-stake.md).

It takes many hops between the anchors. Two handhelds among 900 stakes with six receivers closed nothing, and nor did they on a strip of 140 stakes with budgets of 3,000 to 6,000 bytes.

## The options

| option | |
| --- | --- |
| Lower the busy share of 60% | Not built: the trace showed that it is not in play. |
| Limit the relays of doubts | Not built. It mends one protocol, and leaves the next free to do the same. |
| Strict priority: the map gets only what the survey leaves at its wake | Not built. A mesh that is settling leaves nothing for an hour, and its hazards must still travel. |
| A bucket for each service | Not built. Their depths must add up to 600 bytes, and the survey needs 255 for one message. |
| **Claims on one bucket** | Chosen. |

`radio/shares.py` has the table. Each refill adds to a service's claim, up to a cap, and no lower service may spend it. The survey has 65%, which is 91 bytes a round: a calm survey used 50 to 55 here, and a settling one 100 to 150. The uplink has 10%, and only at stakes that have heard of a gateway.
I tried no other shares. A recant counts as the survey's, since it is the stake's own word that its region has widened.

Where frames collide, the map and the uplink may each also fill at most a tenth of the channel among the stakes in earshot. By ALOHA's arithmetic each then costs the survey at most 18% of its frames. With 12 neighbours that is 115 bytes a round, so it binds only with longer radios or in crowds. I did not measure it apart from the bytes.

**What failed on the way.** At first a survey that was saving claimed the whole bucket. The uplink's own share then never came, and `test_relay.py` caught that. It now claims its next message, and a round's share beside it: without that round, a poor radio's survey got 59%.

## What it gains and costs

| one run each | before | with shares |
| --- | --- | --- |
| the cut of 2,500: usable in round 240 | 56.4% | 98.9% |
| its false restarts | 30 | 0 |
| its usable stakes within 2 km that the handhelds showed | 12.8% | 2.0% |
| 250 stakes with a storm and a handheld, default radio: shown | 44% | 29% |
| the same with collisions | 31% | 22% |
| their open shares | 0.927 and 0.909 | 0.929 and 0.909 |

The cut's second run includes other changes of this release, one of which delayed its first map by 28 rounds. The runs of 250 differ in the table alone. Every handheld was safe.
On a later tree the cut ran to its end: 99.6% were usable 90 rounds after the storm, against 81% on 0.10.0.

On 600 stakes with `frostmark-field`'s hardware, a storm and a lossy fringe, 98.5% were usable at the end with two handhelds and two gateways, and 97.3% without. The open shares were 0.878 and 0.868, and no stake restarted. **Those handhelds showed no ground at all.** That survey is short of bytes in most rounds, so the lease's pulses take what is left.

**Answers to ranging are outside the table.** They count as the survey's, and take up to half of the bucket at each wake. When stakes began to watch three links in place of one, the hubs of a crowd of 100 had no bytes left to speak, the news stopped, and 13% were usable.
Crowds whose answers have a cost now watch one link again, and that survey ends with all usable. Holding answers to a quarter of the refill while a frame waits gave 87%, and was dropped. The hubs are still silent for over 12 rounds at a time, which had [another cause](a-storm-of-answers.md). [One table of priorities](one-table-of-priorities.md) has since replaced these claims.

**Tests.** `test_shares.py` has the guarantees as properties. `test_crowded_air.py` makes every pulse urgent, which brings the relays' storm to 100 stakes. Without shares, a tenth of its estimates are 88 minutes old.
