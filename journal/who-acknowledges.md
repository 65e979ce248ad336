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

The second rule also lost readings on one seed of `test_only_losing_both_disks_within_50_rounds_loses_a_reading`. I ran that test on 400 seeds. It loses readings on 3 to 6 of them under
each of five orders of sending, the kept one included (6), and it did on 13 of 200 in 0.3.0. Its own seeds pass partly by luck. The two losses that I traced had one frame of 40 bytes a round,
delays of 100 s and frequent restarts. Each restart begins the link's repair afresh, and sends again the keyed readings that had already arrived. A repair that resumes would mend that; it is not built.

The audit's rule left one of that test's seeds unsettled. It settles now that a submission, like a repair, waits for a slow answer before it is repeated, but that too is luck: over 800 seeds, 11 lose
readings. Splitting a differing history sooner made it 19 or 28, splitting it later 9, and sending measured readings before keyed ones 10.

## An answer that outran its acknowledgement: not mended

In `python -m benchmarks.audit run hosts --seed 773502`, one reading ended confirmed on both disks and in no log of acknowledgements. Its holder sent a frame at 8,762 s, its host's log ends at
8,760 s, and the host was killed at 8,767 s. The likely cause is that *held* went on air before the acknowledgement was on disk, so the asker never offered it again. Nothing was lost, but the
reading was in use and never acknowledged. The frame should wait for the log.
