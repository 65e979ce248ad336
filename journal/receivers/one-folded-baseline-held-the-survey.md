# One folded baseline held the whole survey

**The problem.** Two of four full `frostmark` runs took 39 and 46 rounds to map.

I recorded every receiver's baselines in four cold starts of 20,000 stakes, and three of 5,000. In the first three, 9 of 180 sound receivers had a misfit.
Each time the blame fell on another receiver, whose baseline was bent or had come through a folded patch. On seed 93021 one such baseline stood for over 20 rounds.
Its halt could not be withdrawn, and held every stake that it reached.

## The changes

- **A misfit needs more than one baseline.** Either the claimant's own fix is off, or two others are off alike, or the other has left itself out. A receiver that is really wrong has five baselines to say so itself.
- **It is looked for in every wake, on that wake's baselines.** A sound verdict used to stand for three rounds, on baselines that were a round old. Word now leaves about a round sooner.
- **Halts carry the claims themselves.** A withdrawal travels as fast, and two rules for a halt that outruns its claim are gone.
- **A vast offset that changes no length is a fold,** among six receivers of a large survey. One had feigned 968 m.

I replayed 1,080 offsets on the records. Half to four fifths of the receivers shared each, and three in four were of 10 to 20 m. Word moves at 470 m a round in a straight line.
A replay fails if any stake beside a wrong receiver opens. The constants were chosen on these same replays.

| the claim | the wait ends in round | mean opening, three sound `frostmark`s | failures |
| --- | --- | --- | --- |
| as before | as before | 35.0 | 14, of which 8 among bunched receivers |
| new | as before | 22.1 | 11 |
| **new** | **13, or sooner among near anchors, plus a halt's time from twice the furthest** | **20.1** | **12** |
| new | 13 everywhere, plus that | 20.1 | 5 |
| new | 12, plus that | 19.2 | 13 |
| new | 9, plus that | 17.9 | 70 |

The fourth row would delay every small survey. A real start of seed 93021 then opened in round 19.9 on average, and had one claim, for one round.
With two thirds of the receivers off by 11 to 66 m, nobody misled in 30 real runs of 200 to 1,500 stakes.

## What else I tried

- **Letting one stake in ten test its own baselines** brought word only half a round sooner. The late cases are tips of tongues, far from any receiver that sees the offset.
- **A census.** Each receiver floods its name as a halt in round 2, so each stake measures how long word of its 17 nearest takes. Replays open in round 18.0 with 4 failures, and with 13 receivers in 16.8 with 19.
  A real full start, of seed 7, was 90% usable in round 20, about three sooner.
- **Halts under collisions.** I had assumed that twenty relays at once would jam. But the front of a flood hears few senders: it crossed 467 m a round, against 485. By estimate that saves `frostmark-field` five rounds.

The last two were built, but not run against the whole suite, and are not in the product.

**The storm** cost seed 93021 0.012, its aftermath 0.003, and calm ground 0.005. I found nothing safe beyond [the known floors](../project/the-floors-of-the-open-share.md).

**Tests.** `test_one_faulty_baseline_is_no_misfit...`, `test_a_misfit_that_is_withdrawn...` and `test_two_baselines_through_a_folded_patch...`.
