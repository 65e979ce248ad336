# A flood of bars silenced the stakes that carried it

**Problem.** In [one full survey](../project/what-only-the-full-survey-showed.md), false `cut` alarms grew to 4,000 in half an hour.

**Wrong guesses.** The rules for unranged links had just changed, so I began there, with links that grow while a log is full. But the named links had not grown.

**How I knew.** The alarms lay in one district, whose stakes all spent their whole budget. All of a stake's neighbours named it within a few rounds, and took that back together.
Two stakes that I followed sent one large frame a round for 23 and 45 rounds, and the alarms ended with the first round that had two. The record has only sizes, so that these were tiles is inferred.

**Cause.** A stake saves up for a message that it cannot pay for, and urgent tiles could spend those savings. One that could not pay for its heartbeat also slept on, for up to 15 rounds.
So it was called cut. Each such alarm owes urgent tiles for 2 km around, which silences more stakes. The storm's rim only began it.

**Fix.** Once a stake that is saving has been silent for five rounds, tiles get only the map's own share of the refill, and the stake wakes in each round until its message has gone.
Sending a bare heartbeat was not built: it would leave beliefs and acknowledgements starved, and on a scarce radio would use up the savings.

| | before | after |
| --- | --- | --- |
| 25 stakes that always owe urgent tiles: longest silence, in rounds | 20 or more | at most 12 |
| `cut` alarms there | some | none |
| the district alone, 4,776 stakes: false `cut` alarms in 240 rounds | 102 | 60 |
| its open share | 0.8968 | 0.8968 |

The district alone does not run away on the old code either, and nor did 1,251 of its stakes. In the full survey, on the same seed, `cut` alarms about stakes outside the storm fell from 25,861 to 125. That run had other changes too.

**Still open.** Most of those 60 are in one crowd. My guess: a stake that takes itself for nobody's peer speaks once in 60 rounds and answers no questions, though another may still watch it.

**Tests.** `tests/stake/hazard_map/test_flood.py`.
