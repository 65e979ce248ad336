# Two faults that only the full survey showed

Both are open. Every change had been weighed on surveys of at most 8,000 stakes, which predicted an open share of about 0.925 for `frostmark`. Seed 93021 gave 0.889, with every promise kept.

**The first map waited twice.** A fifth of the stakes were usable by round 24. The rest published the survey's circle until rounds 37 to 48. Seed 93011 mapped in round 39 too, and two other seeds in 19 and 20.
[It has since been traced and mended.](../receivers/one-folded-baseline-held-the-survey.md) The likely cause is a false claim of a misfit: [one sound receiver in 44](../receivers/a-first-map-waits-for-word.md) makes one, a claim holds the map for 18 rounds more, and [a halt](../receivers/a-halt-outruns-its-claim.md) carries it for kilometres.
Among 60 receivers that would come in three starts of four. A rate for each receiver was taken for rare, and never multiplied by the survey's size.

**False `cut` alarms multiply.** In the half hours from the storm's start, stakes raised 1,529, 308, 711, 1,622, 2,435, 1,698, 2,894, 3,324, 3,840, 3,290, 2,578 and 3,958. At the end 379 stakes were named.
At commit `6419c13`, which already had the low gear, 23 or 24 were in each of three runs. The clear share fell from 0.82 to 0.85 there, to 0.77. The cause lies between that commit and `d6fdcb0`, and the changes to `unranged.py` and the failure detector were the first suspects. It was [a flood of bars](../faults/a-flood-of-bars-silenced-stakes.md).

## The timed runs before

Release 0.8.0 and commit `6419c13` took turns on an idle 32-core machine, on seeds 93011 to 93013, and kept every promise. That commit had a shorter wait for the first map, which proved unsafe.

| `frostmark` | 0.8.0 | `6419c13` |
| --- | --- | --- |
| open share | 0.925, 0.927, 0.926 | 0.906, 0.933, 0.936 |
| rounds to map | 13, 13, 13 | 39, 19, 20 |
| rounds to reopen | 8, 13, 23 | 9, 10, 8 |
| CPU seconds, with the check | 7,388, 6,695, 6,382 | 18,725, 8,786, 8,923 |

At commit `d6fdcb0`, 65 fresh small surveys of 13 kinds (seeds 9501 to 9505) kept `honest`, `budget`, `durable` and `widening`. Two missed `recovery`.
