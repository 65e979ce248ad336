# What a new day need not do again

**Problem.** Late in a season, [most of each command's time](a-route-late-in-a-season-took-minutes.md) went on days that had not changed. Kept work may never make a map less safe, and should not change it.

## Old seams and stretches

They depend on the ranging noise, which is measured over the whole record.

| option | a new day's `route`, of 263 s | verdict |
| --- | --- | --- |
| Judge each old search only by what was known then | about as the next | An earlier trial left part of a gap clear in `test_seams`. |
| Round every record's noise to steps of 3% | 114 s, in an earlier trial | It moves the noise of every small survey, which has nothing to gain. |
| Round it to steps of 2%, from 500,000 readings over more than a day | the same work is saved | **Chosen.** |
| Leave the noise out of the sources | not tried | The answer would depend on which days a command had been run. |

From that size on the noise is measured on a sample anyway. **The rounding changes a large season's maps:** the noise moves by up to 1%, either way. The steps are centred on the data sheet's figure, so a true sheet keeps the noise in the middle of one. The staged season's 0.2008 m becomes 0.2. On a day when the noise crosses a step, everything is done again.

## The map's earlier frames

The first idea was to keep every ground, which would also have served a repeated `route`. But a ground depends on nearly all that a survey knows, and one forgotten source would put a team on old ground. So only a map's earlier frames are kept. They are pictures: the page routes on the newest, which is always drawn afresh, as is the ground of every other command.

A frame's sources are the estimates, readings, alarms and logs' fill up to its time, the inspections and recorded hazards of then, its crevasses, the plan and the terrain. An office's map and a field log's go by more than those, so **their frames are not kept, and an office's `map` gains much less**. A run of under 500,000 readings keeps its frames only until the next reading, which changes its noise.

The seams at the record's end are kept too, under a digest of all readings, wild ones included. They serve the day's other commands.

`tests/field/test_kept.py` adds late readings, estimates, alarms, a hazard and an inspection in turn. Each must change the frame, and give just what a folder without `kept/` gives. A damaged frame, another day's and another survey's are not taken.

## The drift

A ground of day 120 followed each cell of bars through up to 120 days, at some tens of NumPy calls a step.

| option | verdict |
| --- | --- |
| Keep each cell's drift up to yesterday | Not built: more kept state, and no gain on the first day. |
| A compiled short cut for plain steps | Not built: the rule would stand twice. |
| Move the whole step into one kernel, for crevasses, hazards and bars alike | **Chosen.** `Trail._drift` fell from 14 s to under 1. |

In 1,500 random histories of 40 steps, with jumps, silences and returns, the kernel's shifts, 4,729 doubts and 1,574 slips were those of the old code to 3e-13 m. In 8 of them the outline of the summed doubts differs by up to 0.17 m, since it is simplified to 0.1 m and a tie fell the other way. The first comparison showed doubts that were 1,191 m apart. They were the same rings, begun at the opposite corner, from the sign of a zero.

On day 120 of 20,000 stakes, the clear ground then differed from release 0.11.0's by 5 m² in 29.4 km², with the noise not rounded.

## Smaller changes

Shares are of the samples in one profile before the change.

| change | it was |
| --- | --- |
| `bars_over` tests only the links within a polygon's bounds | 3.6% of a ground |
| Each digest of the readings is made once | 5% of a ground, about half of it twice |
| `level_m` no longer copies every reading to look at a few | not measured; it grew with the season for each bar that an inspection touched |
| The seams' covariance is a kernel | 3.5% of a new day's `route` |
| `briefing` hands its moment to `ground.json` | 13% of a `briefing` |
| `briefing` measures today's crevasses once, and yesterday's without their histories | 10% went on histories |

Still growing faster than the data, and small so far: a new crevasse's first day is sought in the rates of all links (4% of that `route`), and every command digests the whole record.
