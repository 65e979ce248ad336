# A halt outruns its claim

**The problem.** [Waiting for word of a dispute](a-first-map-waits-for-word.md) delayed every large survey's map by about 11 rounds. The wait is long because a claim waits for a wake at each hop.

## The design

A radio may wake its stake just to relay a frame, an eighth of a round after it came. The first claim in a common start now sets off a *halt*: a mark and a checksum, which each stake sends twice at most. A sound survey sends none.
It says nothing but "wait", so it needs no stamp and no withdrawal. A stake that hears one falls back on the long wait, and the claims do the rest. One that hears none waits five rounds, if its six anchors are within 1 km.

| 2.7 km of stakes, a halt from one end in round 9 | metres a round |
| --- | --- |
| a beacon, on full cover | 205 |
| eight rows | 477 |
| four rows | 490 |
| eight rows, 58 m apart | 461 |
| eight or four rows, at 50% loss | 440 |

It reached every stake, and none was short of bytes, though the cold start drains the budget: an eighth of a round refills the 17 bytes.
The short wait applies only where that holds by the data sheet. It does not with collisions, where twenty hearers would relay at once, nor with a loss over 50%, on batteries, or after a late start.
Nor does it at a stake whose own anchors took over 15 rounds to agree, which shows a channel that is worse than its data sheet.

## A wrong guess

I first counted the short wait from when the anchors agreed. At the tip of a tongue, four or five agreed in round 10, before the sixth had been heard, and 238 stakes of 5,000 opened two rounds ahead of the halt.
The wait now counts from the last anchor's baseline, and is short only with all six. A warning also outlasts its claim by ten rounds. That survey then misleads nobody.

## The short wait was not safe among sparse receivers

I first gave it to every stake, which would have saved `frostmark` about half of the delay. Then I ran four fresh surveys of 5,000 stakes, with 10 of 15 receivers off by 11 to 30 m. Two misled from round 14.

| offset | misleading stakes | cause |
| --- | --- | --- |
| 17 m | 44 | the nearest claim came in round 12, and not 10, so its halt was a round late |
| 13 m | 1,059 | five wrong receivers stood together, and their offset lay across the valley. No baseline showed it, and the nearest claim was 3.5 km away |

My replays had drawn offsets of 11 to 100 m, most of which every receiver sees at once. So their rates are too low for slight ones.
Stakes with an anchor over 1 km away have the long wait again, and `frostmark` pays its 11 rounds. The halt now buys reach there, and not time: about 5 km for 2. The second survey then misleads nobody, and nor do four fresh ones with offsets of 12 to 18 m, in their first 27 rounds.
Four fresh seeds of `random-receivers` open 0.63 of their 90 rounds, and end 0.95 usable.

**Tests.** `tests/stake/integrity/test_halt.py`.

**Later.** Halts and misfit claims have since been deleted. See [marks](marks.md).
