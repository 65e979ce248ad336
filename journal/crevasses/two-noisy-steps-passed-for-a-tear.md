# Two noisy steps passed for a tear

**Problem.** `test_one_stake_that_is_moved_or_misreads_is_no_crevasse` raised a false `opening` in one draw of four, for two of its four faults.

**The wrong guess** was the lone undated range that begins each link's history. It was innocent, and so was the moved stake. In both faults the alarm was between the same two stakes, and the one that raised it had no link to the moved one.

**Cause.** Its link to one neighbour read 53.96, 54.12 and 54.23 m, and then 54.64 as a mean of four. Another went from 52.79 to 53.13 m as a mean of fifteen. Each passed the three errors that make a step.
That is likelier than it looks, because a mean is stored early when it strays, and every new reading is tried against the ones before. The means spanned hours, so the two steps overlapped, and two links that grow at once while the rest hold are a tear.
A link that has grown by 0.34 m would count as closed, and yet it could vote.

**Decision.** The links of a tear must have grown by six errors of one result in all, which is 1.2 m. A gap of 1.1 m that only two links cross, at 30° to its normal, gives 1.9 m.
A least size for each link would have dropped the oblique links of just such a gap. Smaller steps are not lost: they [count as creep](../handhelds/the-office-reopens-rough-ice.md).

**Result.** Both faults pass all four draws, and their known misses are gone from `tests/rates.toml`. The gap of 1.5 m is barred as before.
