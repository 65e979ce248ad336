# `plan` gave one figure for a share that varies

Entry: K122

**Found by** an independent reader (a model): a small, sparse survey could open 10 to 30 points less than `plan` foresaw.

**Cause.** [The fit](a-plan-that-predicts.md) gives each stake's own chance. But a small survey's stakes share their luck: in one of 45, foreseen at 76%, the median error was 1.45 m and 38% were usable. No plan can know which links will be blocked.

**Fix.** `plan` also gives the shares for reaches that are all 1.3 and 0.8 times the central ones. A dense plan's range stays narrow.

I planned 150 surveys of 40 to 400 stakes as before, on level, still ice. The first 90 chose the factors.

| factors | inside, of the first 90 | of 60 fresh ones | median width, in points |
| --- | --- | --- | --- |
| 1.15 and 0.85 | 75 | 51 | 15 |
| 1.2 and 0.8 | 82 | 53 | 20 |
| **1.3 and 0.8** | 84 | 57 | 27 |
| 1.4 and 0.75 | 86 | 60 | 36 |

The two fresh ones that lay under the range missed it by 2 and 3 points. Two of the first 90 had no usable stake at all, since sound receivers raised `gps`. That is the stakes' bug (K56), and no range would cover it.

**Test.** `a_small_plan_foresees_its_stakes_own_share` asserts the range. The single figure missed by over 10 points in 15 of the 150, and is no longer printed.
