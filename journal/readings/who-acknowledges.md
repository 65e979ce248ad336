# The receiver acknowledges

## Problem

A reading may be acknowledged only when both ends have synced it, and must be within 30 connected rounds. Frames are
lost, a frame costs over 20 bytes before its contents, and a stake has 140 bytes a round for everything.

## Who

If the asker syncs before it offers, the receiver knows that both hold the reading as soon as it has synced. That takes
one delivery. The asker would need two, and its acknowledgement would rest on a short code in the answer. So the
receiver acknowledges, and the answer only stops the repeats: a mistaken answer can delay a measured reading's
acknowledgement, but cannot make a false one.

A receiver killed between its commit and its log line has not answered either, so it is offered the reading again. It
acknowledges any repeated offer from before its boot. That needs no flag on disk, at the price of a few second
acknowledgements: 32 of 15,795 in a sim run in which half the stakes lost their disks.

A false acknowledgement is still possible if two neighbours share an address tag. By arithmetic, five crowds of 900
stakes, each ranging 16 of 250 neighbours, give a 0.4% chance a run with four-byte tags. A fifth byte divides that by
256 and costs one byte an offer.

## When to answer

`python -m benchmarks.readings radio`, changing `ANSWER_HOLD_ROUNDS`:

| answer | extra frames a reading | 99th percentile of rounds to acknowledge |
| --- | --- | --- |
| at once | 1.60 | 4.9 |
| waits up to two rounds for a frame | 1.29 | 6.3 |

Answers wait. Stretching the time between repeats to suit very slow frames was tried and undone: 30 rounds then hold
too few tries, and the test of that promise failed.

## When bytes are short

With the whole stake in the sim engine, the 30 rounds were missed whenever a round's bytes were few: the stake saved up
for large records while offers waited, and kept ranging. Three rules were tried on 250 stakes, a fifth of them wiped once.
Each cell gives readings acknowledged later than 30 connected rounds, readings in all, and the open share.

| rule | `round_s = 10` | 2,250 bytes an hour | 900 bytes an hour |
| --- | --- | --- | --- |
| none | 40 of 2,365; 0.94 | 16 of 4,619; 0.91 | 560 of 4,697; 0.20 |
| overdue after 8 rounds | 3 of 2,307; 0.94 | 1 of 4,592; 0.90 | 88 of 4,310; 0.23 |
| overdue after 5 rounds | 0 of 2,199; 0.94 | 0 of 4,568; 0.88 | 50 of 4,198; 0.40 |
| that, and the asker uses a reading only once it is answered | 0 of 4,050; 0.93 | 2 of 8,491; 0.83 | 157 of 7,018; 0.18 |

The last rule keeps the promise by definition, since a late reading is not yet used. But a stake that has no reading
ranges again, which nearly doubled the readings and cost open share everywhere. Overdue after five rounds was chosen.
At the default budget it changes nothing (0.977 either way, and the slowest reading takes 12 rounds).

## What that still missed

The late acknowledgements were [taken up again](acknowledging-on-a-scarce-radio.md); the late repairs remain.

| case | acknowledged late | not repaired in 50 connected rounds |
| --- | --- | --- |
| 900 bytes an hour | 50 of 4,198 | 210 |
| 450 stakes, 300 of them in a crowd, `collisions = true` | 532 of 12,244 | 200 |
| `max_frame_bytes = 64` | 0 of 4,436 | 3 |

At 900 bytes an hour a stake can pay for about eight of the shortest frames in 30 rounds. Without a crowd, collisions
made no reading late. `durable` held in all these runs, since one end is enough; a second disk loss could have broken it.

## Submissions that wait for a silent stake

The outside audit left 20 submissions waiting for a silent stake, wiped their holder's neighbours, and then the holder 56 rounds later. It lost 24 acknowledged readings.
Any errand over ten rounds old went ahead of repairs, and these were retried for good. Clients can submit without end, so no rule that favours age can be safe for them.

| rule | rounds to refill with 20 / 100 waiting | rounds for a submission to a healthy peer, with 20 waiting |
| --- | --- | --- |
| as it was | over 56 | 12 to 33 |
| every submission after repairs, and one probe for a silent peer | 10 / 11 | 13 to 20 |
| only a peer's oldest may pass a repair, and one probe for a silent peer (kept) | 10 / 11 | 3 to 8 |

The next audit broke the kept rule with 240 submissions for eight live peers: each peer's oldest passed the repairs, and eight fill a frame. It lost three readings. Now none
passes once a repair is ten rounds old, as that audit proposed.

That left three special cases for submissions. Two general rules replaced them: old readings and repairs take frames in turn, and a peer has a window of six records, or of one while it is silent.
The tests of those two audits pass with their queues of 100 and 240, for which they lift the limit of the next section.

## More submissions than the radio can carry

Of 240 readings handed to one stake, 81 were acknowledged over 30 rounds later. None was in use meanwhile, but a queue of 1,024 promised hours of a radio that carries under two a round.
The stake now refuses what does not fit in a number of rounds. Letting the client wait for a place would lose no throughput, but it would learn only at its timeout that nothing had been taken.

Whole stakes at 30% loss are offered 60 readings a round for 30 rounds, for one peer, for eight, and for eight that have just been wiped. Each cell gives those acknowledged after over 30 rounds, and those taken, in 12 runs.

| queue | in the first hour's slow refill | later |
| --- | --- | --- |
| 16 rounds | 71 of 563 | 25 of 657 |
| 12 rounds | 22 of 472 | 8 of 529 |
| 9 rounds | 7 of 407 | 0 of 507 |
| 12 rounds, oldest first | 13 of 485 | 2 of 569 |
| **11 rounds, oldest first, and the answer repeated** | 0 of 521 | 0 of 626 |
| the same, on fresh seeds | 0 of 490; the slowest took 30 | 0 of 626 |

The length mattered less than I expected. A lost reading waited for the whole queue again, and a lost answer of 4 bytes cost a repeat of 56. With real processes, 204 of the 240 are now refused and none is late.

The margin later proved thin with eight wiped peers: 3 of 10 seeds took 30 rounds or more. Small frames filled with other records, repairs took every second full one, and so a submission had few tries.
A queue for several peers now goes in full frames, passes repairs from its 12th round, and any queue is a fifth shorter during a refill. Of 16 fresh seeds 1 is still late (34 rounds); the median slowest is 21.
A shorter queue alone did not help. One peer's queue is as it was, and still marginal: neither full nor half frames removed its tail (2 to 4 of 15 seeds at 30 or more).

## More submissions than can be given back

The queue was bounded, but not the pile behind it. An audit found refills of over 50 rounds under a flood, with the wipe in its 20th round. I had read that as submissions taking the refill's frames. With the wipe in the 70th
round it was far worse, so the pile was the cause, and no order of errands could help. A stake now refuses a submission that would take its debt past a number of rounds.

The flood is 12 readings a round for 90 rounds at 30% loss, with keys of 8, 36 or 128 bytes, for one peer or eight. All the stake's neighbours are wiped in its 20th or 70th round.

| | refills over 50 rounds | slowest | submissions late |
| --- | --- | --- | --- |
| 32 rounds, seeds 100 to 105 | 2 of 72 | 56 | 262 of about 3,600 |
| 28 rounds and a window of 12; the same seeds, without the 36-byte keys | 0 of 48 | 47 | 101 of 2,179 |
| as it was, fresh seeds 700 to 705 | 26 of 72 | over 80 | 684 of 7,096 |
| **28 rounds and a window of 12**, fresh seeds | 0 of 72 | 43 | 185 of about 3,100 |

The window matters for one peer with short keys, whose answers set the pace. It grows only in whole steps of six, so slow radios keep theirs: on the property test's 40-byte sections, windows of eight and six failed
two and three of some 200 seeds, and eight happened to fail one of the suite's own. The three limits on the queue are now one sum of bytes, in which refills count in full; the debt replaces the limit of 1,024.

Two things are not mended.

- **Submissions that a wipe overtakes are still late,** since the refill goes first. No estimate uses them until they are acknowledged.
- **Eight neighbours that flood one stake** have each taken a queue before they hear that it has no room. It ended with 1.5 to 5 times its limit, and 24 of 36 refills took over 50 rounds. The receiver could refuse
  exactly, but the sender could not safely drop the reading: an earlier life of the receiver may have acknowledged it. A queue small enough for all the neighbours at once would be four readings.

## An answer that outran its acknowledgement

In `python -m benchmarks.audit run hosts --seed 773502`, one reading ended on both disks and in no log of acknowledgements. Its holder answered at 8,762 s, and its host was killed at 8,767 s with a log that ends
at 8,755 s. The supervisor passed frames on as they came, and wrote acknowledgements in its next turn. A test that kills a host as such a frame leaves fails with the disk kept and with it lost.

That host came back with an old disk, so syncing the log, which I had thought the whole cure, would not have been enough. The log was in fact never synced on its own machine.

| option | why not |
| --- | --- |
| Acknowledge again whatever a refill brings | It closes every such gap, but fills `acks/` with rows that look hours late. |
| The asker acknowledges too | It doubles the rows and the copies for links between machines. |
| Frames wait for a buddy's reply | It triples their delay, and a buddy with a full disk would stall the radio. |
| **Send the log to the buddies and sync it, then let the frames go** | Chosen. Both copies and the machine must be lost together. |

An emulator's frames to its own stakes now pass through the supervisor too, or they could still outrun the log.

That left the gap in which `b` is killed before it reports, and `a` then loses its disk. The first option, cut down, closes it: when `a` answers the refill, `b` acknowledges again only the readings that it was offered in
the 30 rounds before it went down. A mark on disk would be exact through any number of restarts, but would change what the column `unconfirmed` means to an older release.

## What the outside audit found

The audit of the limit on submissions found that it counted only bytes. With 8-byte keys for one peer, at 30% loss and with no fault, 59 of 1,792 submissions took over 30 rounds, because only six
are under way at a time. A window of 12 left 9 late. Counting the windows as well leaves none of 1,754, and the worst takes 28 rounds. With every neighbour wiped, 7% are still late, and so are up to 3% of long keys with no fault.

Its runs on release 0.4.0 and just before it were these. The late acknowledgements led to securing an acknowledgement before its answer goes on air.

| run | commit | worst coverage | broken |
| --- | --- | --- | --- |
| `processes --seed 551906`, `replaced --seed 551904`, `hosts --seed 551916`, `sim --seed 551926`, `crowd --seed 551908`, `scarce --seed 551910` | 444418e | | nothing |
| `hosts --seed 551902` | 444418e | 73% | **`honest`** and late acknowledgements: the hosts published almost nothing for 60 rounds, most likely while compiling |
| `crowd --seed 662408` | a0b1149 | 99.6% | nothing |
| `hosts --seed 662404`, `replaced --seed 662406` | a0b1149 | 99.0% | **83 and 107 late acknowledgements**, beside a run of 20,000 processes; the hosts skipped over 200 rounds |
| `processes --seed 662402` | a0b1149 | 99.7% | **a missing row** for a skipped wake, and **one submission lost** with both its disks, which the audit misdated as the run lagged |
| `processes --seed 773506` | 0a22e0c | 99.4% | nothing |
| `hosts --seed 773502` | 0a22e0c | 99.7% | **two late acknowledgements**: one never came, after a host was killed |
| `replaced --seed 773504` | 0a22e0c | 97.0% | **`recovery`**: median error 1.16 m, limit 1.07 m |
| `hosts --seed 773508` | 640b9c6 | 99.2% | nothing |

## When a reading is used

If both ends are handed one key at once, the earlier stands. A queue of 11 rounds is 17 readings for one peer. An empty stake
takes about 55 submissions whose keys are any 36 characters. Only the two stakes of a link know its keys.

`b` uses a reading as soon as it has it, and `a` once it is answered. Only a first reading or a change is used by `a`
at once: if it has never restarted, and its radio is good enough for 30 rounds to be plenty.
