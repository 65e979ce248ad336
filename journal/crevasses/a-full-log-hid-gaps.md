# A full log hid gaps, so logs were allowed to overfill

Entry: L33

**Problem.** [Poor links cut a log's limit](../readings/measured-delivery.md), but departures from a trend were let past it, since a full log would have hidden a crack. That traded one fault for another, and left both:

- On lively ice, a log grew beyond what its links could give back in 50 rounds.
- Any log that was really full did hide the crack. With 48 full logs, all 219 m of a 2 m gap were still clear ground 30 rounds after it opened. A result that disagreed with its link's trend was dropped without a word. No list of bugs had this.

| option | verdict |
|---|---|
| keep part of the limit for departures | only delays it: lively ice uses up any reserve |
| close all ground where a log is full | safe, but a crowd's hubs are full within days with no hazard near |
| raise `opening` from results alone | an `opening` ends when readings show the old length again, and there are none |
| **count a link that has grown as one that failed** | chosen: `cut` already repeats the exchange, asks the neighbours, bars the ground on every map, and ends with the next reading |

A result counts as grown at 0.4 m and two deviations over the trend, or 0.8 m by default. `cut` needs at least six such results running, so noise cannot raise it.
The exception for departures is deleted, with the second limit that it needed.

**Refills.** Two stakes that are told of 30% loss range in every round until one is full, and then one is wiped. Readings taken, and refills that took over 50 rounds:

| true loss | 45% | 60% | 70% |
|---|---|---|---|
| before, of 10 | 1,097, 1 | 1,060, 5 | 1,030, 10 |
| after, of 60 | 704, 0 | 255, 0 | 151, 0 |

**Gaps.** With full logs, gaps of 2 and 6 m are barred within 30 rounds, on the central map and on a handheld. Six hours of full logs on calm ice raise nothing.

**Cost.** A full log's trend is carried further each day, so on straining ice its links will be cut, until a crew collects. That ground cannot be told from a crack.
After the 6 m gap, the handheld shows almost nothing of that small survey. The scoreboard's `heavy-loss` is unchanged on seed 1.

**Tests.** `tests/stake/hazard_map/test_full_logs.py`, and `test_lively_ice_cannot_fill_a_log_beyond_what_its_poor_link_gives_back`. That replaces a test which asked for the exception.
