# Ground on few links is closed

Entry: R16, R20

The field tools now close both kinds of ground. R16's regions are argued. Handhelds and young offices [came later](necks-before-any-reading.md).

**Problem.** A route only warned when it entered a district that [hangs on few links](weak-joints-are-refused.md), where one obstacle can move every stake unseen (R16).
And a stake on a battery ranges one link in 12 rounds, so a gap that two or three links cross could wait 30 rounds for its first try (R20).

**Design.** Both are bars, which a crew's inspection lifts, and which go to handhelds with the office's other bars.

| closed | when |
| --- | --- |
| a district of ten stakes or more without a receiver | under eight links join it to the rest |
| the links of a neck between two such numbers of stakes, with receivers or without | there are under four, and the stakes are on batteries |

A link counts if it has had a reading in two days, unless its ends are seen to be out of range. So an outage of hours closes nothing, which was my reason for only warning. An office judges from its third day, since it may lack readings before that.

The sweep that `provision` uses stopped at the outermost weak part, which is enough to refuse a layout. To close ground it must find every one, so a district with a weak spur is now closed whole. For necks it starts from one stake of each piece in place of the receivers. It is still a heuristic, and could miss a cut.

| other options | |
| --- | --- |
| `run` refuses what `provision` does | Thin and awkward layouts are what runs are for, and it would not cover links that fail. |
| A stake ranges first the links that share few neighbours | It would shorten R20 for handhelds too. Not built, so not measured. |
| `provision` refuses necks on batteries | It goes by planned links, and refuses a whole survey for one place. |

**Cost.** The clear share of `demo`, `three-receivers` and 1,000 stakes of `frostmark` did not change, on [the scoreboard's](../receivers/a-faint-miss-of-the-mark.md#cost) five runs. That of `six-neighbours` fell no more than its open share.
A traverse of two rows is closed beyond its last receiver, if ten stakes stand there.
No route crosses such a neck on batteries without an inspection. Each map now takes a sparse solve, or two on batteries, which I did not time at full size.

## R16's regions

They still miss. Six links that are blocked alike give the ranges of six clear links to a district further off, and the data sheet gives the first odds of 0.05⁶. The contract counts a wrong range that fits all other evidence among the faults that no stake can detect.
A stake also cannot count its district's links, since it sees two hops. It does widen where a joint is near enough to see.

**Tests.** `tests/field/test_unchecked.py`. Both of its closures fail without this change.
