# A lag is no chance error

Entry: R44

This settles [the last part of R44](a-last-row-on-fast-ice.md#running-stakes-on-ice-of-40-m-a-day). On ice of 40 m a day with a bound of 3, coverage fell to between 67 and 79% for a few rounds in 4 small surveys of 32.

**The wrong guess** was that the fixes understate the speed, and so the allowance for the tracks' lag. I printed the receivers' pooled velocity in those four. After two hours it was 33 to 47 m a day, with a deviation of 6, and it had the right heading.

**Cause.** The lag was well known, but regions held it in quadrature, as if it were one more chance error. A region of 2.9 m with a lag of 1.6 m becomes 3.3 m, which leaves 1.7 m for an error that was given 2.9.
So a slow error of the fixes that pointed upstream took most stakes out at once.

| option | |
| --- | --- |
| Count the lag beyond a metre one and a half times | It held, and cost 0.14 of the open share there. |
| Add the lag whole | That would close more still. Not built. |
| **Move the region on by the lag** | Chosen. It keeps its size, and nothing goes on the air. |

The move begins when the pooled speed is 2.5 deviations over 1.25 bounds, and is whole one deviation later. It is never longer than the allowance, so even a wholly wrong move is no worse than the lag was.

Each row is the same code with and without the move, on 24 stakes whose fixes have slow errors. The error is the mean of the rounds' medians from the second hour on.

| ice, m a day | seeds | surveys that break `honest` | error, m | open share |
| --- | --- | --- | --- | --- |
| 40 | 1 to 32, on which I traced it | 4, **0** | 2.31, 1.18 | 0.756, 0.759 |
| 40 | 101 to 124 | 2, **0** | 2.27, 1.24 | 0.801, 0.804 |
| 14 | 101 to 106 | 0, 0 | 1.06, 0.87 | 0.916, 0.916 |
| 3 | 101 to 106 | 0, 0 | 0.801, 0.806 | 0.916, 0.916 |
| 1 | 101 to 106 | 0, 0 | 0.820, 0.826 | 0.916, 0.916 |

On sound ice chance passes the threshold in 3 to 5% of the tests, in two larger surveys. That costs the 6 mm in the last rows, and no open ground.

**Tests.** `tests/stake/gnss/test_lag.py`. Its forced case gives all fixes an error of a metre upstream. Without the move its coverage falls to 12%.
