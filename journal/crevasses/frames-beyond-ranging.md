# A gap that frames still cross

**Found by** an independent tester (a model).

The stakes took a link for torn when its frames stop. Where frames carry further than ranging, a gap can end every exchange and no frame.
Then nothing is raised but `gps`, about the receivers on both banks, and the old ranges stay in use.

48 stakes, ranging to 90 m, and the east bank carried off at once. The figures are the gap's square metres that stay clear, of about 14,000.

| frames | gap | central map, 30 rounds on | 60 rounds on | handheld, 96 rounds on |
| --- | --- | --- | --- | --- |
| 90 m | 65 m | 0 | 0 | 0 |
| 120 m | 65 m | 13,835 | 0 | 12,251 |
| 135 m | 70 m | 1,532 | 4,454 | none was clear before |

## The fix

I expected to need more ranging, since a calm link is ranged only every hour or two. But every stake ranges some link every 12 rounds, and about a quarter of a bank's links cross the gap.
So among a dozen stakes on the banks, one exchange fails within about four rounds. That failure was thrown away: the stake tried another link.

`hazard_map/unranged.py` now follows it up. A failed exchange is repeated twice. After three failures the stake ranges all its links. If two or more then fail while the others answer, a bit in a pulse has
its neighbours range theirs, which carries the search along the gap. A link is `cut` once it has failed six times, its far end has been heard since, and loss explains the lot less than once in a million.

**The sums.** 20,000 stakes make 1,700 such exchanges a round. At the edge's loss of 0.3, two links that fail four times each would come by chance about every seventh round, so a fixed count will not do.
The chance is taken as loss^tries, times the number of peers for each link after the first. That asks 12 tries of one link, 7 each of two, and 6 each of three. The loss is the larger of the data sheet's worst and the measured.
A dead link is excluded by its silence, and one over 95% of the ranging's reach because ice may have carried it out.

| eight fresh seeds; frames 120 m, gap 65 m | |
| --- | --- |
| central map with any of the line clear, after 20 rounds | 1 of 8 (11 m) |
| the same after 30 rounds | 0 of 8 |
| rounds for which a handheld showed any of it | 3 or 4 |

The handheld's figure is [the lease's](../handhelds/clear-ground-is-a-lease.md) doing, since this gap also ends the frames of the longer links. I did not measure a handheld beside a gap that ends no frame at all.

A loss of 85% that set in at once gave 48 `cut` alarms, where the test allows 20: the mean loss lagged. The links that have just answered now give a second estimate, which is taken two deviations high.
The table is from before that change.

**Cost.** The rim of a ranging outage is barred until it ends, and up to 30 rounds more. A first version tried a cut link once in 30 rounds, and some alarms outlasted the outage by over 48. It now tries four times running.
By arithmetic the repeats add about 40 bytes an hour to a calm stake. I did not measure that apart.

**Tests.** `tests/stake/hazard_map/test_short_ranging.py`.

## Two false alarms, and one that stayed

[The low gear](../engines/a-low-gear.md) redrew the tests, and three of them showed faults here.

- **All ranging ends.** Links that had answered just before counted as sound, so the first to fail was cut. Now some link must answer *after* another has become suspect, and the last that answered is tried at once.
- **A link dies.** It lost four exchanges by chance, carried one more frame, and then went into an outage. So it had been "heard since", though the eight failures after that frame proved nothing.
  A lone link must now be heard after its sixth failure: 0.3⁶, times about 10⁻³ for an outage that begins just then, is under one in a million. A true alarm about a lone link may wait for one more heartbeat.
  I first guessed at a single chance loss, and asked for three failures. The run failed as before, and only then did I trace it.
  Two links of one stake then did the like, as one outage began and another ended. So the rule holds for a pair too: one of them must be so heard.
- **A skipped wake** ended the four tries of a cut link, so its alarm outlasted the outage. Each try may now wait seven rounds.

## On batteries

An independent tester (a model) found that the gap stayed clear under `[power]`. A link gets one [appointment](../engines/radios-that-sleep.md) in about four rounds, so twelve tries took longer than the 30 rounds after which the count begins again.
A link that has failed is now tried up to four times running at each appointment. Those tries may share a collision, which can only add alarms.

| of 2,400 m² of the gap, clear on the central map | after 20 rounds | 30 | 45 |
| --- | --- | --- | --- |
| batteries and collisions, before | 2,415, 1,844 | 1,575, 1,237 | 0, 0 |
| the same, after | 1,153, 0, 463 | 64, 0, 0 | 0, 0, 65 |
| batteries alone, after | 475, 1,041 | 0, 0 | 0, 0 |
| mains, four seeds | 0 | 0 | 0 |

A trace then showed appointments that were let pass, or used for one try. A failing link now takes every appointment, with four tries, and other links get two.
One link that is heard and has failed six times warns the neighbours. These are surveys of about 80 stakes with collisions, in which the central map had any of the gap clear from round 30 on.

| | frames 120 m | 170 m |
| --- | --- | --- |
| mains, without collisions | 0 of 3 | 0 of 3 |
| batteries, before | 1 of 6 | 1 of 6 |
| every appointment, and the early warning | 1 of 6 | 0 of 6 |
| and two tries at any appointment (kept) | 1 of 11 | |
| and [fewer wakes](../engines/radios-that-sleep.md#what-wakes-a-calm-stake) | 2 of 6 | |
| and a range in every three rounds | 6 of 12 | |

The rows share only some seeds, and show no sure gain. More ranging seems to make it worse: a quarter to nearly half of the exchanges fail in any case.
With two tries, eight runs had 11 false alarms, where six had had 1. The loss is now learnt from the tries before an answer too, after which three runs had 2.

## Verdicts that never came

This is K6. Traces showed four causes.

- **The loss was judged by one answer of each sound link**, and taken two deviations high. Five answers with two losses gave 0.63, which asks for 30 failures, and a stake gave up after 16.
  Every answer now counts, sound links take turns beside the suspect, and it is tried up to 32 times, twice in a wake.
- **A link had to be heard after its sixth failure**, which took a heartbeat. Neighbours now answer a request for a check with a pulse, which counts. The request goes up to three times.
- **All neighbours shared one appointment in three rounds.** A stake that has pulsed keeps two more in each round, for eight rounds. Answering throughout would cost 210 mW, and these cost about 7.
- **A sound link's appointment could shut out the failing one's**, since wakes must lie an eighth of a round apart. Failing links now choose first.

| rounds until a stake that cannot be ranged is `cut` | before | with the first three | with all |
| --- | --- | --- | --- |
| mains, seeds 101 to 112 | 18 to 34 | 9 to 29 | |
| batteries and collisions, seeds 101 to 112 | 14 to 45 | 12 to 30 | |
| the same, seeds 113 to 124 | | | 8 to 21 |

**What it broke.** When an outage of all ranging ended, the first answers made the old failures look singled out. Failures from before a late first answer no longer count.

**Still open.** Nothing begins until some link across is ranged, which takes up to 12 rounds or more. Heavy loss slows the verdict, and was not measured.

**Test.** `cannot_be_ranged_is_cut_within_30_rounds`.
