# A last row on ice that is too fast

Entry: R44

This settles the stake that is switched off. Running stakes on ice of 13 times the bound still missed in one survey of 17, as the last section says.

**Problem.** Receivers need hours to disprove the speed bound. A stake that was switched off meanwhile left a row that grew by the stated bound. With half the stakes off on ice of 14 m a day and a bound of 3, coverage fell to 0.50.

| option | |
| --- | --- |
| Grow every estimate by the speed that the fixes leave open | [Rejected twice](growth-before-the-speed-is-known.md), since handhelds and the office carry estimates for an hour, and would close in every survey's first hours. |
| Grow only where the fixes' mean speed passes the bound | It leaves the stake that goes off in the first half hour. Not built. |
| **Grow the published row, and tell handhelds and the office the plain estimate** | Chosen. Only the row is carried for ever. The others stop vouching for a stake when its lease ends, and the office then bars it at the raised bound. |

`publish/headroom.py` adds the excess to each row's growth as it leaves the stake. It also adds slack for the time after which a running stake would count its silence as long, so a storm closes no sooner than it did. No frame changes.

## What it took to keep `widening`

- My first form gave a row new slack though it had no new evidence, and `check` named that. Slack is now at most the last row's, carried on.
- A stake that is paused must hold its last row on waking, so the growth that it slept through is added to its region.
- A row that grows by 50 m a day leaves the survey's circle after about three weeks. So the circle of a restarted stake now allows for that speed since its last evidence.

## Cost

On slow ice the open speed is 45 m a day in the first hour, 13 in the second and 7 in the third. A stake that dies then is soon unusable, where it used to count as open for about a day. A route from a run's own folder that must last for hours can be refused in that time.
[The scoreboard](../receivers/a-faint-miss-of-the-mark.md#cost) shows no cost, but none of those grounds has an early crash.

The office's own copy of such a row still grows by the stated bound.

## Running stakes on ice of 40 m a day

[Their allowance for lag](tracks-that-believe-the-bound.md) missed in two surveys of nine, which had two causes.

In one it ended at once, when the last anchor gave up the bound, though the tracks were still 2.7 m behind. It now fades over eight fixes. With that, 16 of 17 surveys keep `honest`, and the first nine opened 0.01 less on average.

In the other, seed 7, the lag is 3.4 m while the fixes show 2.1, and coverage falls to 0.75 for a few rounds. Counting the lag beyond a metre one and a half times held all of 12 surveys, that one too.
But it took their open share from 0.82 to 0.68, under the test's own floor, so I left it out. [Moving the regions](a-lag-is-no-chance-error.md) later mended that miss at no cost.

**Tests.** `tests/stake/publish/test_headroom.py`. Its first case was an expected failure.

## A slow timer

A run with drifting clocks broke `widening` by a micrometre: after a silent sleep of three minutes, a timer that ran 17 ppm slow had spent too little of this slack.
The headroom now counts 0.1% more time, as the plain estimate does, and twice the data sheet's drift. It also goes by the timer, since the survey's time may be slewed back. The test is `test_a_slow_timer_does_not_keep_slack_that_a_silence_has_used_up`.
