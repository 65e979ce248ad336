# A vigil from the first rounds

**Problem.** [The vigil](a-vigil-until-the-proof.md) began in a stake's 31st round without a proven time, and kept its results in memory. So a gap in the first 30 rounds, or one that opened during a restart, had no earlier range.
One of 3 m in round 18 was clear for 219 m on the central map. Release 0.10.0 ranged from its first rounds.

| option | verdict |
| --- | --- |
| Use results at once, and date them at the proof | [It gained nothing](no-reading-before-the-time-is-proved.md#the-cold-start-need-not-use-undated-results), and an estimate would rest on results that are not acknowledged in 30 rounds. |
| Hold results, and record them at the proof | Not built. Both ends would hold each link, and a range from before a gap would reach the estimator as new. |
| Begin the vigil as it was in round 4 | By arithmetic, three tries of each link from both ends would cost each stake that is still waiting about 500 bytes in every ordinary cold start. |
| **Begin in round 4, with one result for each link that has no reading, and keep it on the disk** | Built. |

One earlier result is enough, since a step takes two later ones that agree, and a gap takes two links. Links that have readings, and a crowd's listeners, still wait 30 rounds: their earlier ranges exist, or the backbone has them.

The kept range has no date. A later life puts it one round before the link's first reading, so any change since then shows as a step. After a long downtime on straining ice that may raise a false `opening`, which is the safe side.
The ranges are dropped 120 rounds after a life's first reading. That takes about three syncs in all, and none for a stake that has the proof by its fourth wake.

**Results.** With no fix for two hours, gaps in rounds 9 and 18, and one while all stakes are off, are now barred on the central map, with over a hectare clear beside them.

**Left.** A gap before a link's first range, in about a stake's first six rounds, is [a limit](../../docs/limits.md). The office still cannot search the hours before the proof for slow cracks.

**Test:** `test_a_gap_that_opens_before_any_reading_is_barred`.
