# A restarted mesh drifts ahead of its tie points

Entry: R1, R5, R6

**Found by** a sweep of drawn surveys. After a five-minute restart with all disks kept, two dense nets ended with median errors of 0.63 and 0.83 m. Without the restart they had 0.33 and 0.41.

**Cause.** The receivers' tracks were as good as before, but the whole mesh was moving by 3 cm a round, and its tie points were 0.3 m behind. Every stake took that for a move of its own.

I first suspected links that only one end listens to, and found those left out as they should be. The push came from links whose two ends held different ranges, by up to 0.44 m: 45 of them an hour after the restart, and none before it.
A new life takes the first 16 stakes that it hears, and then ousts them for better ones. An ousted peer's readings were dropped, and so were all but 32 stored links. If that stake became a peer after all, one end began the link anew and the other went on from its history.

**Fix.**
- An ousted peer that is still heard keeps its readings, and no stored link is dropped in a life's first 60 rounds.
- Any young mesh drifts a little, so a tie point is also sent ahead by what it will fall behind (`bp/extrapolation.py`).

| error 35 to 60 rounds after the fault (m), and misses | 5 restarted dense nets | 5 surveys whose halves are wiped in turn |
| --- | --- | --- |
| readings kept | 0.516; 2 | 0.509; 2 |
| and tie points that lead | 0.456; 1 | 0.499; 0 |

Both surveys that showed it now recover. Of 14 fresh restarts 4 missed before, 2 with the readings kept, and another 2 with both changes and all later ones. Their error after fell from 0.441 to 0.407 m, against 0.40 before the fault. These are small samples, and the five nets include those two misses.

**Tests.** `test_dense_nets.py::test_both_ends_of_a_link_keep_its_readings...` and `test_lead.py`.

**Cost.** A hub holds all its stored links' newest readings in memory for an hour. The lead redrew `thin-dent` into a breach of `honest`; ten fresh seeds of that layout have the same coverage with it and without.
