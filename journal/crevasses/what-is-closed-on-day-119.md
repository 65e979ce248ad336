# What is closed on day 119, and why none of it was won back

**Problem.** A staged valley of 2,500 stakes [had a clear share of 0.64](smooth-flow-passed-for-gaps.md) on day 119, against a target of 0.80. One piece of the Aletsch had 0.04.

**Decision.** The field tools are unchanged. Each rule that won more than a point or two also reopened a true gap. Half of the valley's shortfall or more was the staging's own.

## The accounts

`python -m benchmarks.closed_ground`, in percent of all stakes on day 119. "As staged" is `benchmarks/staged_seasons.py` as it stands. The other rows set its `_PLACE_ERROR_M` to 0.3, or also leave out its replantings.

| ground, seed | | clear | dead, and beside them | crevasses | replanted | seams, spreading | rough, lanes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| valley of 2,500, 571501 | as staged | **68.8** | 10.1 | 1.0 | 5.7 | 7.5 | 6.8 |
| | places good to 0.3 m | 74.5 | 10.1 | 1.0 | 5.7 | 4.0 | 4.5 |
| | and no replanting | 81.6 | 10.1 | 0.8 | 0 | 2.9 | 4.6 |
| the same, 571502 | as staged | **70.8** | 9.9 | 0.7 | 5.6 | 4.8 | 8.2 |
| | 0.3 m, no replanting | 80.8 | 10.0 | 0.8 | 0 | 2.9 | 5.5 |
| valley of 20,000, 571201 | as staged | **68.6** | 10.0 | 1.4 | 6.1 | 8.3 | 5.6 |
| 1,000 on the Aletsch, 571501 | 0.3 m, no replanting | **43.9** | 10.0 | 0.5 | 0 | 28.7 | 16.9 |
| the same, 571502 | 0.3 m, no replanting | **10.7** | 10.5 | 10.5 | 0 | 63.9 | 4.4 |

On day 60 the valleys had 87 to 93%, and the two pieces of the Aletsch 85 and 35%. Each of those pieces has one true crevasse, so most of the second one's 10.5 is false lines.

- **The dead** are a tenth by design, and each stands in its own small disc. The ground beside them is 0.2%, so smaller discs have nothing left to win. Only a write-off counts them as clear.
- **Replanting** of 2% of the stakes, with no inspection afterwards, costs six points. The built-in `season` replants none.
- **Staged places are twice as rough as real ones.** Each staged stake has its own error of 0.6 m on each axis. In three runs of real stakes, on days 4 to 14, neighbours differed as if it were 0.25 to 0.30 m, since they err together.
  That alone costs six points. The staging is left as it is, so that its figures stay comparable and on the safe side. The rows with 0.3 m are no gain of the product's.
- **The valley's seams** lie along its margins and round its icefall, where the ice has gained over 2 m in each spacing.
- **The Aletsch's ice has truly grown.** On one piece, 21% of the triangles between stakes had a side that grew by over a metre, and 46% by over 0.5 m, which is all that a slanting gap of a metre need add. The growth is in patches of three or four spacings, as a group of crevasses would give it.
  Ranges cannot reach 0.80 there. A crew's inspection can.

## What was tried

Each row is one search for seams on day 119, with places good to 0.3 m, and without the other bars. It gives the share of the ground that closes, and the gaps that stay partly clear.
Those are 60 single gaps of 1.05 m and 68 gaps of 2.1 m in fields, from `benchmarks.gaps.rough` with seeds 1 to 3, half of them on each ice.

| rule | valley closed | Aletsch closed | single gaps | gaps in fields |
| --- | --- | --- | --- | --- |
| today's | 10.9% | 60.4% | 6 | 7 |
| bars of 27 m to each side, not 36 | 9.2% | 55.5% | 7 | 13 |
| no bars round links of over 70 m | 9.3% | 53.9% | 6 | 10 |
| bars round the middle quarter of a link, not its half | 9.6% | 56.2% | 7 | 8 |
| reopen a triangle whose sides all changed by under 0.3 m | 10.9% | 56.9% | 6 | 8 |
| the same, by under 0.5 m | 10.9% | 51.0% | 7 | 8 |
| reopen one of which no side **grew** by 0.3 m | 9.9% | 41.9% | 14 | 13 |

A gap's tips, and the gaps at a field's edge, are caught only by the margin of another window's bar. So the margin is not waste.

| other idea | result |
| --- | --- |
| Adjust the places to the ranges before the fit. With the true places, the valley's search closed 10.0% where the staged ones closed 17.5% | This was my best hope, until real stakes showed 0.3 m, which gives 11.6%. A link's bias is 0.4 m, so no adjustment is likely to beat the stakes' own. It would have helped only the staging. |
| Tell the fit that places are off by 0.6 m, not 0.4 | 17.5% fell to 16.7%. |
| Fit the cubic flow where the ice was halfway through the span, or at its start | It gained 0.4 points, or 0.3, and took half as long again. |
| Bar only the triangles that meet at a stake that moved alone | Even when told which stakes those were, it won 0.5 points in the valley and 1.9 on the Aletsch. Crews replant in patches, whose triangles join up. A lone stake's bar would shrink more. |
