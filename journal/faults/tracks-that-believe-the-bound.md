# Tracks that believe the bound, and jumps that pass for a speed

Entry: new; narrows R44

[What is left of R44](../project/regions-that-nothing-can-check.md#ice-that-outruns-its-bound-r44) is mainly a stake that is switched off.

## Running stakes lagged

A receiver's filter believes the speed bound until that is disproved, so on faster ice its track stands near the mean of its fixes. With slow GPS errors the proof takes hours, and all stakes trailed by 2.5 to 3 m with no fault at all.

Regions now hold that lag in quadrature, at the highest speed that the fixes leave open: the excess over the bound, times half the tracks' age, times the share of the velocity that they have yet to learn.
[An earlier entry](growth-before-the-speed-is-known.md) feared that this would delay every first map. It does not, since the speed is wide open only while the age is small. On sound ice it adds 0.1 m of reach in the first hours.

These are the worst rounds' coverages of 24 stakes with slow GPS errors, which were told 3 m a day. Each row is one seed.

| ice, m a day | before | until any anchor raises the bound | **while any track believes it** | open share, before and after |
| --- | --- | --- | --- | --- |
| 40 | 0.79 | 0.96 | 0.96 | 0.895, 0.877 |
| 40 | 0.50 | 0.79 | 0.92 | 0.783, 0.782 |
| 25 | 0.71 | 0.96 | 1 | 0.918, 0.927 |
| 14 | 1 | 1 | 1 | 0.928, 0.928 |
| 1 | 1 | 1 | 1 | 0.933, 0.933 | |

The first form ended too soon: one receiver's finding raises its neighbours' bound, but not their filters'.

After other changes had drawn these runs again, the first and third held without the allowance too. So I ran four seeds at 40 m a day: 1, 0.50, 0.54 and 0.25 without it, and 1, 0.875, 0.96 and 1 with it.
**The second still breaks `honest`,** by one stake of 24. I did not trace that.

## A gap passed for fast ice

A gap of 3 m carried four receivers along. Each rightly refused to call its own step a speed, but only for a *finding*. A *suspicion* was never held against a jump, and three suspicions second each other.
One stake then restarted, and kept the raised bound for the longest window of 256 fixes, whatever the speed. Handhelds were blank for those two days.

- A line that a jump beats by six variances of a fix is no suspicion either. Of 40 steps of 3 m, that leaves one suspected, where six were.
- An inherited finding stands for as many fixes as its own speed would need to show again: two hours at 60 m a day.

Each would have ended that case. With both, its handheld shows ground again, which uncovered a late bar that the blank map had hidden.

**Tests.** `hold_the_lag_of_tracks`, `a_plain_jump_is_seldom_suspected`, `a_finding_outlives_a_restart_only_until`, and `whose_district_was_wiped`.
