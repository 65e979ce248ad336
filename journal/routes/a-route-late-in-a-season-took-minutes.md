# A route late in a large season took minutes

Entry: B50

This is the half of that entry which concerns the field tools. A stake's memory is not touched here.

**Found** by [our own timing](the-field-tools-on-day-120.md). On a new day 120 of 20,000 stakes, `route` took 307 CPU seconds, `briefing` 409 and `map` 880. The targets were 60, 120 and 200.

**Causes.**

1. What was kept of old seams and stretches named the measured noise among its sources. Any new reading changes that, so all sixteen old searches were done again every day. That was 62% of a new day's `route`.
2. `map` drew the ground of every earlier frame again, whenever it ran.
3. Each bar was followed through each day in Python: 36% of a ground's samples.
4. `briefing` worked out the present twice, and measured the histories of yesterday's crevasses, which it does not print.

**Fix.** The noise of a large season [goes in steps, and earlier frames are kept](what-a-new-day-need-not-redo.md). The drift's steps are compiled. `briefing` does each thing once.

A staged season of 5,000 stakes, from `benchmarks.field_seasons record --stakes 5000 --seed 77`, which nothing was tuned on. Each command had eight cores of a quiet machine and yesterday's `kept/`, three times in turn with release 0.11.0.

| on a new day 120 | CPU s, 0.11.0 | now | wall s, 0.11.0 | now |
| --- | --- | --- | --- | --- |
| `route` | 75, 82, 80 | 27, 28, 27 | 66, 72, 70 | 19, 19, 18 |
| `briefing` | 102, 110, 104 | 38, 38, 35 | 91, 98, 92 | 27, 28, 25 |
| `map` | 553, 557, 512 | 38, 41, 38 | 146, 148, 142 | 26, 28, 26 |

Both found a route of 7,061 m in 25 legs, and 6.73 km² of clear ground. That map has 60 frames, and one of 20,000 stakes has 24, so the large one gains less.

**At 20,000 stakes, `route` and `briefing` still miss their targets.** Run once each, on one core of an overloaded machine, `route` took 94 CPU seconds and `briefing` 126. Those runs left the noise unrounded and reused old seams that matched it, which saves the same work. The briefing also had to search yesterday's seams. `map` was not timed at that size, since its first pass did not finish on that machine. It does a `route`'s work without the way, and writes the page.

**What stands in the way.** A new day needs one search of the whole glacier for crevasses and one for seams. Each is thousands of small fits, and no function in them has a tenth of the time.

| of a new day's `route` among 20,000 stakes | share |
| --- | --- |
| the search for crevasses, dating the new ones, and measuring all | 38% |
| the search for seams, before its covariance was compiled | 19% |
| the rest of the ground, mostly GEOS | 20% |
| the way itself, mostly testing legs against the ground's edge | 8% |
| digests of the record's 1.7 GB, by which damage is noticed; loading readings; imports | 13% |

To halve that, a search would have to pass over the windows whose links have shown nothing new. That changes what is found, so it needs the crevasse benchmarks first.

**Cost.** The first use of the field tools compiles for about five seconds more. `kept/` holds a ground for each frame of the map.

**Tests.** In `tests/field/test_kept.py`: `test_a_new_day_of_a_large_season_leaves_the_old_seams_as_they_are`, and `test_the_newest_frame_and_a_damaged_one_are_always_drawn`.
