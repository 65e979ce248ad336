# A logged place aged, and a hazard slid away unseen

Entry: new

**Found by** an independent tester (a model). With a speed bound of 60 m a day, a hazard was recorded in round 235, its slab slid 30 m in the next, and its host's machine died in round 286. From the living folders, `route` led into it.

**Cause.** A hazard follows the stakes that had a usable place at its sighting. The newest [logged](all-that-closes-ground-is-in-the-log.md) places were of round 128, and had grown past 5 m by then. So it followed the stakes only from round 256, after the slide.

**Fix.** A usable estimate is logged whenever the last logged one would not last until the stake's next wake and three rounds more. That also covers a stake that had no place at a stop, and gets one back.

**Rejected.** Logging the last place before a jump would serve only a sighting just before it. Letting hazards follow places wider than 5 m would change what every whole record closes.

**Cost.** These are the bytes of places logged for each stake, from 18 simulated stakes with no fault, replayed through the writer:

| | before | after |
| --- | --- | --- |
| default bound, first day | 2,200 | 2,400 |
| default bound, second day | 240 | 320 |
| 60 m a day, first day | 1,900 | 11,100 |

A stake whose region stays just under 5 m logs an estimate in each round.

**Test.** `test_the_picked_estimates_give_a_place_whenever_the_record_does`.
