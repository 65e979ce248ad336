# One glitch closed a third of a survey for a day

## How it showed

In `season-small` (seed 94101), 95% of the stakes were usable on day 1.2, and only 64% stood on the central map's clear ground. Up to 2,600 sound links were barred as torn.
It happened three times in eight days, which would be seven times a day among 20,000 stakes.

**My wrong guess** was that links looked overdue because their intervals were still lengthening. Allowing for that left 1,520 of 1,526.

## Cause

One sure step is a break, and every link within four ranges of a break is barred until it has been read again. In a settled survey that takes a day.
A step counted as sure if neither of its neighbours leapt back. These readings passed that test:

| metres | why |
| --- | --- |
| 51.8, **45.5**, 51.7, 51.8 | the way down took 11 hours, for which flow is allowed 2.8 m on top of a step's 5. The way back took a minute |
| 87.4, **39.0, 73.1**, 87.4, 87.6 | two wild readings ran the same way as the return |

## Fix

A step is not sure if the link ends within a quarter of it of either of its two readings before. It then counts half, so two links that step so are still a break.

| clear share on day | 0.4 | 1.0 | 1.2 | 1.6 | 2.0 | 7.4 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 0.86 | 0.63 | 0.64 | 0.70 | 0.80 | 0.53 |
| after | 0.93 | 0.93 | 0.88 | 0.94 | 0.90 | 0.77 |

**Test.** `tests/field/zones/test_broken_links.py`.
