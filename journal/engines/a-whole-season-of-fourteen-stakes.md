# A whole season of fourteen stakes, and three parts of larger ones

**Problem.** No season had run since the sweep and bookings. `season-small` was to run for 120 days, on batteries and with collisions.

**It did not fit.** On a busy machine a stake and day cost 2 to 3 CPU seconds at rounds of a minute, so it would take 70 to 100 CPU hours. There were three cores and 90 minutes.
Three workers ran 60 stakes only 1.5 times as fast as one, so each core got its own season: `python -m benchmarks.whole_season`. Each is a disc of `season`'s valley with two gateways. **Nearly every target is missed.**

| | A | B | C | D |
| --- | --- | --- | --- | --- |
| stakes; rounds in s; seed | 14; 60; 571101 | 60; 300; 571102 | 60; 60; 571103 | as C |
| the stake of | 3fbb0840 | 3fbb0840 | 3fbb0840 | 2d07bd52 |
| days run, of those planned | **120 of 120** | 84 of 120 | 15 of 24 | 15 of 24 |
| promises broken | **`recovery`, twice** | none | none | none |
| open share | 0.76 | 0.95 | 0.96 | 0.96 |
| living stakes that were usable in the last week (target 0.97) | **0**; 0.89 up to day 93 | 0.95 | 0.95, up to day 13 | 0.96 |
| clear share then (0.80) | **0**; 0.33 | 0.38 | 0.80 | 0.47 |
| the office's (within 0.05) | 0; 0.17 | 0.36 | 0.72 | 0.47 |
| days that batteries last, without GPS | 104 to 108 | 113 to 127 | 103 to 120 | 100 to 121 |
| those that last 120 (99%) | **none** | 35% | 2% | 2% |
| days until each crevasse was listed (10) | 7 | 6 and 3 | 7 and 2, as one entry | 6; the other not yet, at 6 days |
| widths that held; false crevasses | 17 of 17; none | 13 of 13 up to day 70; none | 4 of 4; none | 2 of 2; none |
| CPU seconds a day, by fortnight | 33 to 41, then 66 | 54 to 75 | 124 | 134 |
| MiB, after the first fortnight | 249 to 293 | 299 to 358 | | |

Coverage was 100% in every round of all four, and no stake was misleading. A week's figure is the mean of six looks, of which one may fall in a storm. But for A's, the batteries' days are at their mean power so far.

In so small a survey one crevasse bars a sixth to a half of the stakes, so the clear share says little once one is listed. Up to day 30, A had 1.00 and B 0.94, and their offices 0.96 and 0.89.
Memory grew by 18 and 20%. CPU time cannot be judged to 20%, since the machine's load doubled midway. B's bytes were flat within 5% from its second week to its tenth.

## What they showed

**Batteries end the season.** A's stakes drew 29.4 mW for eight weeks, where a season allows 27.8. The first receiver went flat on day 97, and the last stake on day 108.
Rounds of five minutes no longer save much: B drew 27 mW on settled days, of which 8.8 was listening. [Before the sweep](two-small-seasons.md), such a season drew 23.8.

**A mesh never rested again.** On days 64 to 67, A's bytes rose from 2,700 an hour to 5,900, and stayed there. Its power rose to 33 mW, and the mean jump between two estimates from under 2 cm to as much as 10. The rise began beside a stake that had died on day 60, and spread to all.
Both breaches of `recovery` came later, and were narrow: a median reach of 3.305 m against 3.270 on day 74, and a median error of 0.481 m against 0.436 on day 95.

The cause is **not traced**. I first blamed a `clock` alarm of day 64, but eight others since day 31 had done no harm, and thirty times the drift gave no such step in three days. The same death on the first day did nothing in six days either.
The crevasse was 0.8 m wide by then, which is my next guess. B's stakes stayed calm beside wider ones.

**Sound clocks raise `clock`.** Nine of A's fourteen stakes did, from day 31 on. A crystal that is 20 ppm off leaves the tolerance in 44 days.

**Two glitches in a row closed a whole survey.** On day 11.2 of D, the two ends of a link of 86.6 m read 106 and 127 m, two minutes apart. Nine minutes later it read 86.6 again. No other link stepped.
Then `torn_links` barred 279 links for about a day, which left no ground clear. It takes a step that a second reading confirms for a break, and wants every link within four radio ranges read again.
The links of three dead stakes never can be, so a third of the survey was still closed when the run ended. That, and not the newer stake, is what parts D's clear share from C's.
At the rate of these runs' glitches, I estimate some twenty such pairs in a full `season`. A break on a single link should end when that link is back. That is not built.

**The list lost a crevasse.** On day 80 of B, the central inventory went from two entries to one, and gave the first one's id to the second. They lay 143 m apart, and the lost one was 1.1 m wide. No part of either was clear ground at six looks from day 70 to 84, and the office still listed both. [A bar had been taken for a crevasse](../crevasses/a-bar-was-taken-for-a-crevasse.md).

**The office trails** by up to 0.08 in the larger surveys. The links round a dead or silenced stake stay barred there for a day or two, and in B up to four living stakes were overdue on calm days.
