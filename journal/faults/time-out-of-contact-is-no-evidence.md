# Time out of contact is no evidence

Entry: stake-3, stake-4

**Found by** an independent tester (a model). A stake that was carried for 45 rounds and replanted on one link claimed 4 m while 311 m off. Three that were carried off during a pause of 45 rounds claimed 3 m while 300 m off.

## Causes

- A peer was present for 40 rounds by the clock. After a longer pause or silence no old peer was ranged, so no link counted as lost, and none had a vote.
- Any 8 rounds without a frame began every peer's silence anew. One calm peer speaks every 10, so a stake on one or two links never came to miss the others.
- A link counted as lost with the anchors' news only if it ended within 16 rounds of it, again by the clock.
- Only a vote could take a place away, and a vote lapses.

## The fix

- `Neighbours._end_lull` gives each linked peer that was present before a lull 40 more rounds after it. Beliefs and seats still go by the clock: an old belief is old, and a moved stake needs seats for its new peers.
- Where only one or two peers have been heard, a gap is a lull from 24 rounds on.
- `IsolationMonitor._skip_time_away` leaves pauses and silences out of its window.
- `DisplacementMonitor.is_refuted` needs no vote. If a live link misses the place by far and none fits it, the stake publishes the survey's circle, and begins again after 25 rounds.

| in the sim, on 36 stakes | 0.9.0 | now |
| --- | --- | --- |
| stakes replanted on one to three links, after up to 100 rounds away, that are outside their regions 30 rounds later | 6 of 36 | none of 21, which include those 6 |
| groups of 2 to 9, carried off in a pause of 8 to 100 rounds, that mislead 30 rounds after it | 7 of 12 | none of 7, which include 6 of those |

That first form still failed on 2 of 15 stakes with batteries, and on 1 of 33 on mains:

- On a battery the first range comes 10 to 17 rounds late. No links hold the stake by then, and only a held one opened a vote. With fewer than three live links, the last place that was held is now put on trial. A link's first reading counts however late it comes.
- The misfit made both ends' beliefs vague, until the link fitted. Vagueness no longer clears a refuted place, and nor does the loss of its mode.
- A vote that opened with the very first frame took its voters before the lull was noted.

**Cost.** After a storm, a stake tries each peer that has not come back, up to seven times. A sound stake whose only live peer was moved closes too.

**Left.** A stake on one link often gets no `moved` alarm, since its new region is wide enough to hold its old place.
A group's 20 rounds count from when its stakes hear each other. One pair on batteries took 14 rounds for that after a pause, and so misled for 36.

**Tests.** `tests/stake/integrity/test_time_out_of_contact.py`.
