# A folded baseline passed for an offset between proven receivers

**Found** when a cold start of 2,500 stakes with 7 marked receivers and collisions stayed closed for twice as long as before. The first guess was [the wait for a proved time](../clocks/no-reading-before-the-time-is-proved.md), which had just been added.

That guess was wrong. Half the stakes had their proof in round 3, and nine in ten by round 5. In round 19, 55% were usable, and then the map closed again. Nearly every region had a term `dispute` of 52.5 m.
One receiver, with six links, had found in round 15 that its baselines put the receivers into two groups, 55 m and then 30 m apart. It and all the others had been proven by their marks a quarter of an hour before. The wait had only drawn the baselines anew.

**Fix.** Proven tracks that have not jumped can only have crept apart, by 4 m each at their marks, and at twice the speed bound since the survey began. A larger offset is a baseline's error, and starts no dispute.
The receiver can still be left out for its misfit, which closes no other ground.

| that survey, one draw each | usable in round 20 | round 25 | round 30 |
| --- | --- | --- | --- |
| no wait for a proof | 0.70 | 0.93 | 0.95 |
| the wait | 0.55 | 0.37 | 0.20 |
| the wait, and this fix (a tenth of the stakes, a round earlier) | 0.66 | 0.93 | 0.96 |

**Left.** The bound grows by four times the speed bound, so after a day or two a folded baseline can start such a dispute again, as after a restart of all. It can also do so among receivers without marks. Why that baseline was wrong was not traced.

**Test:** `tests/stake/gnss/test_folded_baselines.py`.
