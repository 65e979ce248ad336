# What the scheduler, the sprint and the backbone gained, cost and left

These changes were made side by side, so the figures here are for all of them together. Each one's own entry has what it does by itself.
Every run below was made once, on a busy machine, so none is a claim about speed.

## The main job

`python -m benchmarks.main_job --seed 614093`, at `2460d524`: `frostmark-field` with ten handhelds and ten gateways. The earlier run had another seed, so the two are not paired.

| | before | now |
| --- | --- | --- |
| promises broken | none | **`recovery`**: a median error of 0.89 m, against a limit of 0.80 |
| open share | 0.859 | 0.871, which does not count, since a promise broke |
| usable in round 20; 30; 45; 80 | 56%; 63%; 82%; 90% | 73%; 75%; 88%; 92% |
| usable in round 110; 350; 400; 480 | 93%; 75%; 94%; 95% | 94%; 75%; 93%; 94% |
| stakes named by `moved` | none | **one, falsely** |
| stakes named by `cut`; still at the end | 1,665; 308 | 1,393; 227 |
| ground that handhelds show | none | none |

So the main job does not yet meet its bar. The median error rose from 0.70 m in round 115 to 0.76 in round 200 and 0.91 in round 300, and ended at 0.96. Neither that nor the false `moved` is traced.
The gains on small grounds had suggested 0.90. The run took 40,000 CPU seconds, and one of its 30 workers held up the rest, perhaps beside a handheld or a gateway.

Full `frostmark` was run only **before** these changes, at `54abb80b` on seed 830417. It opened 0.942, mapped in 14 rounds, reopened in 9, and kept all five promises.
A run afterwards was begun, and given up for want of cores. An account of that record's lost rounds, with the gains on a cut of it, **suggests** about 0.966.

| ground | before | after | target |
| --- | --- | --- | --- |
| a cut of `frostmark`, 2,881 stakes: rounds to map | 17 | 5 | 8 at full size |
| rounds to reopen | 9 | 8 to 9 | 7 |
| `field-district`, 2,877 stakes for 120 rounds | 0.534 | 0.744 | |
| three receivers, two seeds | 0.24 on 0.10.0 | 0.78, 0.71 | 0.70 |
| `six-neighbours`, two seeds | 0.32 | 0.36, 0.43 | 0.50 |
| `random-receivers`, one seed and 40 rounds | 0.56 on 0.10.0 | 0.52 | 0.75 |
| clear share on day 119, 2,500 staged stakes | 0.46 | 0.64 | 0.80 |
| the same on the Aletsch | 0.33 | 0.34 | |
| median stake's power, with a gateway and 60 s rounds | 29.2 mW | not measured | 27.8 |
| lines in `stake/` | 29,697 | 30,817 | 25,000 |

**Real stakes expect collisions by default, and so do not sprint.** The quick start therefore helps `frostmark` far more than it helps a real fleet, which gets only the backbone and the quicker steps.
Forcing the sprint under collisions took a newcomer from 519 s to 344 s, against a target of 120. That is the first thing to mend in the cold start.

**The stake grew by 1,120 lines.** The planner and the flood were meant to save 1,800, and added about 350. What they can replace is mostly in the handhelds' map and the uplink, which still stand.
There is no one `Retry` and no link table yet, and appointments are still outside the planner.

## The gate

It stays shut. [The second reading](../checking/a-second-reading-after-the-scheduler-and-the-sprint.md) has the table of rows, and names a design for each argument that it rejects.

- **Fixed:** D34, R11 with `thin-dent`, the gap before the first fix, first lobes on a scarce radio, the flood of submissions, and a gap that passed for fast ice.
- **Agreed to be limits:** R17, D21, R44's later surge, and a gap before a link's first range. They have not been moved to `docs/limits.md`.
- **R22, R24 and R25 need the sweeps.** Every rule that closed them blanked ordinary surveys. So the news for teams and the office must come before any speed work.
- **Found by the reader, and open:** after a wipe in a survey's first hour, a handheld shows 202 m of a gap as clear for good. Release 0.10.0 shows 112 m.

## What became worse

| what | state |
| --- | --- |
| Handhelds close 48%, 84% and 98% of sound rough ice on days 30, 60 and 119, and a wiped district for good | That is the price of R23, R37 and R38. A third set of cells, clear but for its history and shown where the office has ruled a gap out, should win it back. |
| A restored office lacks one stake's readings a day later in 3 draws of 8, where it was 1 | Not traced. The readings stay on the stakes. |
| One stake that is moved or misreads raises a false `opening`, in 1 draw of 4 of two tests | Not traced. The lone undated range that now begins each link's history is a suspect. |
| A wiped crowd reopens later, and misses `recovery` in 4 draws of 4 | Two fixes failed. |
| A net on batteries maps, and closes again by round 160 with 110 false `cut` alarms | Its hubs answer too seldom. |
| `cliff` ends 0.65 usable, not 0.74, and a scarce radio with a gateway loses 0.025 | One draw each, not traced. |
| A stake's process needs 7.35 MiB, not 7 | The twin file of D34. The test's limit rose with it. |
| A mistyped long tape closes ground until the radio reads that link again | Chosen, since one tape across a new gap had barred nothing. |

Twelve more tests have `known_misses` in `tests/rates.toml`. Two criteria of `test_defences` are expected failures with no floor.
False `lost` alarms at a crowd's rim rose to 20 a day in a calm run of 12 days, before these changes. That is not traced either.

## Hosts

| target | measured |
| --- | --- |
| a dead host is named within 15 s, and its stakes answer within 30 | 5 s, and 22 s |
| `submit` waits under 2 s with 100 MB of log and 5% loss | under 0.5 s, with mirrors alone and no loss on TCP |
| the slowest 1% of 1,000 `ask` a second take under 50 ms | 93 ms, and 1.1 s after a death |
| a disk is flat over 30 days | It grew from 4.2 to 7.0 MB between days 10 and 30. There are no segments. |
| the pace can change | Not built. [Two designs](../hosts/changing-the-pace.md) are written down. |

An independent tester (a model) checked eight histories, with about 125,600 calls, 115 faults and 33 takeovers by spares. No acknowledged reading was lost, and no stake ran on two machines at once.
It found that a blank spare could not find hosts that had all moved, which is fixed. One history was repeated after that fix, with 11,408 calls and 7 takeovers. Again no stake ran on two machines.
But its script leaves earlier spares' lines out of a new spare's file, which the fix needs, so a host stayed off again. That history therefore does not confirm the fix, and four of its submissions were at only one end when it stopped.
Between a SIGTERM and `run --resume`, `submit` exits with 2 and not 75, and an emulated office takes a tape that is dated a year ahead. Neither is fixed.
A load script must now follow a host to its spare's folder, accept exit 2 from an ousted host, and cut TCP as well as UDP.

## The survey's work

All five parts are built: hazards and tapes, the report, the briefing, upkeep and plans for a season. Of the report's intervals on fresh staged seasons, 99% of widths, 97% of rates and 91 to 96% of strains held.
`briefing` took 52 s for 4,000 stakes on day 120, so it will miss a minute at 20,000. Upkeep was tried in runs of ten hours, not in a season. An office knows nothing of batteries yet. No recorded hazard has been tried on a real handheld.

## Not run

The scoreboard as a whole, a sweep of 40 seeds, the finds' scripts, `season-small` whole, a twin of the main job, and any alternated timing.

## Working side by side

Running the seeded tests half an hour before the stake was frozen found two real regressions that luck would have hidden among the rest: meshes that no longer merged, and a scarce radio that no longer mapped.
The second reader again found a test whose edit hid an unsafe map. A rate could also excuse such a map, so tests now state their safety with `must`, which no rate excuses.
