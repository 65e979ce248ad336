# Two hints of a shared offset close their districts

Entry: new

It narrows K16 and K17, and settles neither.

**Found by** independent testers (models). With six of eight receivers 4.5 m off, coverage fell to 5 to 35% in 11 of 16 surveys, and no dispute ever came. With six neighbours, four of six receivers 16 m off misled for good.

**Cause.** Receivers are tested on variances that allow for a fault at every joint. Those are twice the nominal ones on good ground, and 10 to 50 times on thin ground.

**Measurement.** The χ² that the best offset between two groups explains, at the GPS stake where it is largest:

| surveys | whole baselines | nominal | the mesh | offset |
| --- | --- | --- | --- | --- |
| 4.5 m off, the five unseen among the first eight, round 13 | 10 to 15 | 15 to 25 | 4 to 7 | 3.8 to 5.6 m |
| about 100 sound ones, worst | 21 | 32 | | mostly under 3 m, or at one stake only |
| six neighbours, 16 m off, round 44 | 1 to 3 | 5 to 17 | 0 to 12 | |
| six neighbours, sound, round 44 | 0 to 1 | 2 to 12 | 1 to 4 | |
| six neighbours, 16 m off, round 88 (two) | | | 41 and 45 | 8 and 11 m |
| six neighbours, sound, round 88 (three) | | | 3 or 4 | 2 to 3 m |

**Options.**

- A dispute on nominal variances. By those replays, about 7 sound surveys in 100 would have closed whole, and every large one. Not built.
- Nominal variances on thin ground. I had expected them to do, but sound and faulty surveys overlap: folds put lengths up to 40 m off.
- A doubt about each receiver that sees the offset. It moves weight to the wrong receivers that see nothing. Not built.
- **A hint that needs a second one.** It needs χ² of 10 and 15, or 20 by the mesh where baselines are too vague to deny it, and an offset that regions would miss. It travels with its author's beacon, and a seconded author marks that beacon as disputed. Nothing is flooded, so a false pair costs two districts.

**Results.** With a least offset of 4 m, and no wait for a hint, five of the first ten runs had closed late and three never. With 3.4 m, a first map that waits while a hint stands, and 0.85 of the thresholds for a second hint, all nine that were rerun close by round 14, and eight keep coverage over 90%.
Those are the seeds that the thresholds were chosen on. All of 12 fresh ones close, and 11 keep that coverage.
A sound `frostmark` of 2,000 stakes and two sound `six-neighbours` had no dispute. Of 43 fresh sound surveys with 4 to 10 receivers, none had a hint in 45 rounds.
On thin ground, one survey was rerun: it closes in round 68, after 1,441 misleading stake-rounds.

The first form closed the calm `demo` of seed 713, where [one misplaced GPS stake](a-vague-partner.md) hinted and a neighbour seconded it. So no hint is made where whole baselines plainly show one receiver to be off. The figures above are from before that rule.

[Later changes](regions-hold-what-no-test-has-excluded.md) made thin ground wait for its mesh, and weak hints need a third.

**Open.** If only one of the receivers that reach each other is sound, no split fits better than that one being wrong, so there is no hint.
Hints begin only within 180 rounds of a new anchor, and are not stored.

**Tests.** `tests/stake/gnss/test_hints.py`, and the expected failures `seen_before_the_first_map_opens` and `mislead_nobody_on_thin_ground`.

**Later.** Hints have since been deleted. See [marks](marks.md).
