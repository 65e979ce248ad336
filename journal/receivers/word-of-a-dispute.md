# Word of a dispute reaches the whole survey

Entry: W19

This settles W4 and W8 in small surveys. [a-first-map-waits-for-word.md](a-first-map-waits-for-word.md) goes on to large ones.

**The problem.** Receivers that share an offset from their first fix are seen only by the GPS stakes between the two groups. `a-dispute-lapsed.md` let that word ride in beacons, in small surveys only. After a wipe it queued behind range lists and patches. In a large survey, a district of wrong receivers was believed for good.

## The design

A claim is a record of its own: a tag, a round and an offset, in 6 bytes, ahead of all other records (`gnss/disputes.py`). Stakes pass on the three largest. That replaces the two reserved places among a stake's anchors and the six rounds' stay.

- Silence ends no claim, since a district that is cut off is as wrong as before. A claim whose author is lost lapses once another is withdrawn.
- A large survey widens from two claims on, so that one folded baseline cannot close 20,000 stakes.
- In a small survey that may have over six receivers, a first map waits as long again as its anchors' checks took, and 6 rounds at least.
- A GPS stake that hears nobody has no place. It cannot tell a first life from the loss of a disk that held a conviction.

## What each change gained

84 stakes with 8 or 12 receivers, two thirds of them 9 to 100 m off. Every disk is wiped in round 30.

| change | runs that break `honest` | misleading stake-rounds |
| --- | --- | --- |
| none | 5 of 8 | 338 |
| the flood | 3 of 10 | 114 |
| a wait that grows with the checks' time, and a fix at power-on | 4 of 20 | 49 |
| it applies while the list of anchors is still growing | 1 of 20 | 15 |
| word of a seventh receiver goes first (fresh seeds) | 2 of 49 | 17 |
| the wait counts from the anchors' checks, and is 6 rounds for 4 (fresh seeds) | 0 of 30 | 0 |

Twelve fresh cold starts of 180 stakes misled nobody either. The wait is a time and no proof, so a much slower baseline can outlast it.

W19 needed no further change. With one receiver 800 m from five others and 20 to 40 m off, in a large survey's box, none of 32 runs fell under 90%. Release 0.8.0 missed in 2 of 10 in a small box.

## What no design can do

Take survey A, all sound. Take B: the same stakes 16 m further west, with every receiver within D of one stake reading 16 m east. Until a frame from beyond D can have arrived, that stake has the same inputs in both.
So it is usable in both, and misleads in B, or it is usable in neither. Word travels about 150 m a round, and starts only when baselines join the two groups, in about round 8. For D = 5 km that is round 40, and the target is a map in round 10.

Large surveys therefore do not wait. On a strip of 4.5 km with 16 of 24 receivers off, stakes misled in rounds 5 to 32 where those formed one district, and in rounds 5 to 15 where they were scattered. None did afterwards.
The scattered case is a price and no limit: waiting as small surveys do would end most of it, and delay every large survey's map by an estimated ten rounds.

## Cost

- Two receivers on a wrong datum close the whole connected survey, of any size, until they are put right. Two that are off and 58 that are off the other way give the same inputs.
- Sound small surveys with 8 or 12 receivers map in rounds 17 to 24, against about 13. With up to six, a cold start is as it was.
- After a wipe of every disk, a small survey reopens in 32 to 37 rounds, against 25 to 29.

## Wrong guesses

- A wait of up to 20 rounds after the checks left half of the wiped surveys without a place for over 40 rounds. It now shrinks again from 12 rounds after the first beacon.
- I flooded every disputed verdict. A dead receiver still tests its last track, and once the ice had carried it off, its claim closed `return-after-surge` for good. Only a verdict that was announced with a live track now starts a claim.
- Waiting for a growing list in a cold start closed sound stakes after one lost beacon. It now applies after a late start only.
- Dead receivers counted among those that a first map waits for. With three of six dead, a power cut left 27 of 33 stakes without a place for good (found by an independent tester, a model). Now none is.

**Tests.** `test_disputes.py`, `test_tied_receivers.py` and `test_receivers_that_are_believed.py`, in `tests/stake/gnss`.

**Open, and not traced.** With five of six receivers 12 m off for their first three fixes, 79% of the stakes were usable in the last 30 rounds at bf054f4, where the test asks for 90%.
All were covered. It passed at df3899c. That assertion of `test_receivers_that_all_left_each_other_out_come_back_once_they_agree[5-3]` is expected to fail.
