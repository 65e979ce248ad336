# The office's file reopens rough ice, so stakes can doubt more of it

Entry: R36, R37, R38

**Problem.** [One rule](slow-gaps-were-clear-by-radio.md) had to serve two ends. It closed 98% of sound, rough ice by day 119, and still left 8 of 143 gaps in fields partly clear. Any lower limit closed more, and nothing could reopen it.

**Decision.** A stake no longer closes such ground. It calls it *clear but for its history*, and a handheld shows it only where the office's file rules a gap out. A lower limit then costs nothing to a team that has the file.

## What the stakes doubt

No stakes ran. The links' true changes, with noise, went through each rule on two seeds each of a made-up valley and the Aletsch, on days 10, 30, 60 and 119. A link that meets a rule is doubted for 45 m round its middle.
The *rest* is what an even strain leaves of a link's change, and the *gain* is how far the ice has stretched in area, for 50 m.

| change, rest, gain (m) | gaps of 2 m partly clear: of 320 single, of 191 in fields | of 1 m | of 0.5 m | sound Aletsch doubted on days 10 and 30 | valley |
| --- | --- | --- | --- | --- | --- |
| 0.8, 0.4, none (before) | 1, 14 | 11, 54 | 76, 106 | 0, 26% | 12, 58% |
| 0.8, 0.4, 0.5 | 1, 10 | 9, 22 | 70, 76 | 0, 30% | 21, 60% |
| 0.5, 0.3, 1 | 1, 9 | 0, 15 | 27, 60 | 3, 48% | 25, 68% |
| **0.4, 0.2, 1** | 0, 9 | 0, 9 | 5, 23 | 13, 69% | 44, 82% |
| 0.4, 0.2, 0.2 | 0, 9 | 0, 9 | 5, 17 | 16, 73% | 49, 82% |
| 0.3, 0.15, 0.2 | 0, 9 | 0, 8 | 1, 12 | 34, 85% | 66, 89% |

**Nine gaps in fields stayed at every limit.** I had taken them for even strain. Their clear parts lay at the survey's edge or in its holes, where no link near by had changed or there was none at all. A handheld draws nothing there, and the benchmark now leaves out what lies in no triangle of links.
The other five did fit an even strain. So ice that has gained 0.8 m in a lane is doubted too, however evenly, as it is on the central map. A gap of 0.55 m is not always doubted by each stake beside it, and one of 0.7 m was in all eight trials.

A link's first sure range has an error of 13 cm, so a limit of 0.4 m from it would doubt calm ice in its first hours. That limit is counted from the mean of the first 20 results, and 0.8 m from the first range stays beside it.
Steps of under 0.6 m now count as creep, since no other rule answers for them.

On fresh seeds (`python -m benchmarks.gaps.by_radio --seed 11 --seeds 2 --width W`), none of 378 gaps has a clear part, at 2, 1 or 0.5 m. That says less than it seems to: by day 30, 90 to 93% of the sound ice is doubted too.

## What the file says

It has the office's clear ground, and for each stake the time since which over half of its links have been read. Doubted ground is shown where it lies in that ground, by more than the ice can have moved, and all usable stakes within 0.75 ranges were read late enough.

- **Four days.** A crack that escapes the stakes' alarms opens by about 15 cm a day at most, so it gains 0.6 m in that time. The time is of the readings and not of the file, since a gateway can be days behind.
- **After the wipe.** My first design had one kind of doubt. A file from yesterday would then have reopened a district that was wiped this morning as its gap opened. So a word carries the time of its latest wipe.
  Withholding a wiped district for four days would have needed no byte on the air, but would close every fleet whose crew forgot `--planted` for as long.

I took every cell of a staged Aletsch season on day 30 to be doubted, and gave it that day's file (`python -m benchmarks.gaps.reopened --seed 11`, with the Aletsch as `--data`). The office showed 70% of the ice.

| the handheld shows | of the ice |
| --- | --- |
| only cells that lie wholly in the office's ground | 24% |
| the parts of cells that do | 33% |
| **and only usable stakes need recent readings** | 70%, all that the office does |

I had expected the cells to be the main loss. It was the dead stakes, whose links are never read again, and each closed 1.4 ha. None of 33 gaps in fields had a clear part under the first rule. The last shows no more than the office, by construction.
On that piece the office itself shows only 20% by day 60 and 4% by day 119, so late in a season its map is now the limit.

## What is left of R36

By radio alone, a slow crevasse is clear until it is about 0.5 m wide, and the office lists some from 0.2 m. No limit on one link can close that: the last row above is at four errors, and doubts most ice within ten days.

The one design that does is to show no ground at all without the office's file, from the third day on. It is built, as `needs_office` in a real handheld's file, and is off by default. A team whose office or gateway has failed would otherwise have no map, and what it gains is a crack under 0.5 m.
Without it, the handheld warns. Even with it, a file is up to four days old, so no design makes a handheld as early as the office.

**Cost.** A handheld without the file goes blank about three times as soon. On `frostmark`'s flow, a stake has a doubted link in 49% of cases by day 10, where 22% had. A scenario's handheld has no file, so late in a season it shows next to nothing, as it did before.

**Tests:** `test_hedged_ground_is_shown_only_while_the_offices_readings_rule_a_gap_out`, `test_a_slow_gap_of_70_cm_is_not_ruled_out_but_still_ice_is` and `test_an_even_strain_of_any_size_rules_a_gap_out_unless_it_gains_room`.
