# A crevasse's bar followed its stakes, or a guessed speed

Entry: W2, W3, W6

**The problem.** Unseen ice was allowed twice its last speed, and none if it was never timed. A move of under 18 m passed for flow. Stakes that came back on the ice's course ended the doubt.

**The model.** Unseen ice may be anywhere in a fan, from standing still to the speed bound. The fan's half-angle is that of a flow error of 0.1 m a day, and 10° at least; for still or untimed ice it is a disc.
Stakes that come back away from the guess leave the whole fan as a doubt. A stake outruns the ice from 5 m beyond the bound. A jump of the banks' median by 2.5 m leaves its own doubt, and is kept out of the flow.

Random staged histories, on seeds that were not used in the work. A miss is any of the true line outside the bar.

| 20 each | misses, 0.8.0 | now | bar in ha, 0.8.0 | now |
| --- | --- | --- | --- | --- |
| stakes die, and the ice goes 0 to 2.9 m a day for 40 to 160 days | 9 | 0 | 8.3 | 22.2 |
| the same, and they return: set back, or up to 150 m off | 7 | 1 | 9.4 | 21.4 |
| 4 to 11 replantings of 3 to 17 m | 20 | 0 | 4.4 | 9.1 |

The last column is the cost, until a crew [inspects](inspections.md) the ground. Sound runs have none, since no stake of theirs is unseen or jumps.

## Wrong guesses

- **Lowering the slack to 5 m is enough.** It passed the test of three moves of 12 m, but only because the second and third fitted in the bar. The first move had become the
  flow, so no later span strayed from it, and none was looked at day by day. The drift now measures its own flow, and once stakes have jumped every span is taken in ten steps.
- **That mends short moves.** A first random trial missed 3 of 14. A move just before the sighting was in the flow that the sighting began with. That flow is now the median of three spans, and the eve of a sudden move of 5 m is searched.
  Searching the eve of every departure of 5 m gave a surge twenty more searches, so the departure must be sudden.
- **Stakes that return always have a place to be compared with.** Not if they had none at the sighting. They then came back from a winter with no doubt at all.
- **Any stake that outruns the ice by 5 m was replanted.** So did the bank of a 10 m gap that shut, which then could never close. While others ride on, its readings count up to 15 m.

## Limits

Each is two histories with the same record.

- Ice that sped up unseen, whose stakes a crew set back to within 15 m of where the old speed would have had them, plus up to a quarter of that drift. Untouched stakes on steady ice
  give the same places and ranges. That is the one miss above. Barring it would leave the whole fan after every winter.
- All stakes moved alike by under 2.5 m in a day. Ice within the speed bound does the same.

Short moves that began before the crevasse, and are equal in every ten days, were no limit, and were [mended later](three-ways-off-a-bar.md).

**Tests.** `tests/field/crevasses/test_drift.py`. `test_a_crevasse_rides_with_a_surge` compared two separate fits of the line to 5 m. Such fits lie 7 m apart with other noise in the places, so it now measures the drift on one fit, and asks that the other be barred.
