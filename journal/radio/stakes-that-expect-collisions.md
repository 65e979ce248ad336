# Stakes that expect collisions

Collisions [were withdrawn](../project/realistic-defaults.md) as a default, since merely telling stakes of them closed small surveys. With every key of `frostmark-field`'s radio, under half of all frames arrive in the cold start.
From round 16 to 60 a stake then has 88 bytes a round, and a backlog of 16 records. So the cure is to send less, in a better order.

## On ordinary ground

250 stakes with that radio, open share of 40 rounds, seeds 1 to 3. Without collisions they open 0.68, 0.69 and 0.63. Each row after the second adds one change to the second.

| change | | | | |
| --- | --- | --- | --- | --- |
| none | 0.28 | 0.44 | 0.02 | |
| A missing link is evidence again | 0.39 | 0.48 | 0.12 | kept |
| The first range list waits 8 rounds | 0.39 | 0.41 | 0.38 | kept, but it goes once all peers are decided |
| No tie points before round 12 | 0.46 | 0.50 | 0.08 | kept, unless a link holds the receiver |
| Late repeats go behind all news | 0.40 | 0.48 | 0.19 | kept, on every radio; the default one does not change |
| Relayed lists are not repeated quickly | 0.43 | 0.43 | 0.16 | |
| No lists are relayed | 0.37 | 0.48 | 0.23 | |
| The four rows before that, together | 0.53 | 0.51 | 0.37 | |
| **As built** | 0.47 | 0.54 | 0.48 | |
| That, with a gentler rush | 0.48 | 0.48 | 0.40 | |
| That, with no late repeats from a low bucket | 0.47 | 0.55 | 0.50 | too little gain for a record that might never be repeated |

**A wrong guess.** I expected more repeats to help at such a loss. Against the first row they gave 0.26, 0.39 and 0.11.

A receiver also took itself for restless whenever under 60% of its peers held it, and counted those that cannot be ranged.

**Is a missing link safe?** It [once flipped a receiver](../localization/false-confidence-traced.md) that had two links so far. Where frames collide, a list is now partial as soon as any peer in reach lacks a range.
On 40 surveys like that one (49 stakes, 2,000 bytes an hour, five waves of restarts), none broke `honest`, and the lowest coverage was 98%. The old fault showed in 5 of 40. Six missed `recovery`; I did not run their twins.

On the layout of the dozen real stakes, all twelve were usable together in 6 of 8 runs with collisions, and 7 of 8 without. So plans and real stakes now assume collisions.
**That has a cost:** a stake that expects them can promise to refill only about 30% as many readings, so it needs collecting that much sooner.

## Beside a handheld

With a handheld near, the map sent a frame a round, which is half of those 88 bytes. Beacons then queued at every hop. After 20 rounds without one, stakes took themselves to be adrift, and their recants took more bytes still.

| `frostmark-field-small`, seed 1 | usable in round 58 | in round 90 | open share |
| --- | --- | --- | --- |
| as it was | 0.10 | 0.22 | |
| nothing is set aside for the map, but its alarms, while news has waited two rounds | 0.22 | 0.36 | |
| a new beacon waits one round at most | | | 0.46 |
| **both** | 0.46 | 0.67 | 0.535 |
| and tie points wait three at most | | | 0.526 |

It opened 0.03 before any of this. The target of 0.93 is missed: with the default radio the same ground opens about 0.86.
Earlier that day, before failed exchanges were repeated and handhelds asked for pulses, the same run had 0.92 usable in round 90. Several changes to regions lie between too, and I did not separate them.
In one run on the way, about a tenth of the stakes took themselves to be moved when the storm ended. That was not traced.

## In a crowd

By round 10, a listener amid 90 had readings with 9.3 stakes, of which 1.3 were still its peers. It had ranged whoever it heard first. Those readings took the air for 30 rounds, and filled the backbone's logs.

| `colliding-crowd`, usable in round 45 | seed 1 | seed 2 |
| --- | --- | --- |
| with the changes above | 0.75 | |
| no first reading while the count of stakes in earshot may yet show a crowd | 0.73 | 0.81 |
| and a listener ranges only peers that have sent a patch | 0.76 | 0.79 |
| and backbone shares by rank, not address; listeners that nobody lists keep quiet | 0.83 | 0.81 |

On a tight crowd of 120 the usable share in round 60 rose from 0.02 and 0.07, to 0.14 and 0.34 with the first two, and to 0.41 and 0.69 with all.
Quiet listeners then starved the stakes that had chosen them as peers, so one that has been ranged keeps talking. A lower load of the air (0.25 for 0.4) lost 0.01 to 0.07. Keeping a peer's beacons until it is ranged gained nothing.

Over its whole run `colliding-crowd` opens 0.72 and 0.74, from 0.57 and 0.72. The target of 0.85 is missed, and the air is the limit. One frame in four arrives there, so a listener's link costs about 170 bytes with its acknowledgement.
130 listeners with 7 links each then need some 27 rounds, after the backbone's 15. Only [taking turns](../engines/one-schedule.md) or fewer readings can shorten that.

A wiped crowd [still stays hushed](a-second-roll-call.md). The air is nearly idle meanwhile, so the backbone could probably speak. That was not tried, since it bears on `durable`.
