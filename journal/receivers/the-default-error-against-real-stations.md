# The default GPS error, against real stations

Entry: new

An independent reader (a model) noted that the default, 0.77 m an axis, is at the best end of five glacier stations' 0.7 to 4.0 m. It had been lowered after small surveys failed to open.

I ran 48 stakes with six receivers for six hours. Each error is fresh and wandering in equal parts, with 0.3 m shared. 1.7 m is the geometric middle of the stations.

| true error | stakes are told | runs that keep `honest` | worst coverage | open share |
| --- | --- | --- | --- | --- |
| 0.77 m | 0.77 m | 4 of 4 | 100% | 0.93 to 0.97 |
| 0.77 m | 1.0 m | 4 of 4 | 100% | 0.93 to 0.97 |
| 1.7 m | 0.77 m | 4 of 4 | 98% | 0.92 to 0.95 |
| 1.7 m | 1.0 m | 4 of 4 | 98% | 0.92 to 0.97 |
| 1.7 m | 1.7 m | 2 of 2 | 100% | 0.90 to 0.91 |
| 4.0 m | 0.77 m | 0 of 3 | 67% | 0.51 to 0.62 |
| 4.0 m | 1.0 m | 2 of 3 | 67% | 0.45 to 0.74 |
| 4.0 m | 1.7 m | 3 of 3 | 98% | 0.23 to 0.65 |

No stake misled in any run. So the default holds for a middling station, and not if all receivers are as poor as the worst. The former 1.0 m does not either.

A wider default is no fix: 1.0 m already left [5 of 40 surveys of twelve](../project/realistic-defaults.md) partly closed, with sound receivers.

**Causes.** A stake did measure the steps between its fixes, but took all the excess for fresh noise, which averages away. Half of it was slow.
Steps say nothing before the fourth fix. Until then three receivers of six often agreed by chance, and outvoted the rest.

**Fix.** Each row adds to those above. The surveys have 20 stakes, with six receivers that scatter by 4 m.

| change | runs that break `honest` |
| --- | --- |
| none | 6 of 16 |
| A track keeps 1.5 times the excess as a lasting error. A receiver's test gains the hypothesis that all fixes scatter by 2, 4 or 8 m | 2 of 24, both before round 22 |
| Where three of a stake's anchors doubt themselves by 2.5 to 20 m, its region holds that for all | 2 of 32 in 45 rounds |
| A track's noise beyond the data sheet counts as such a doubt | 1 of those 2 |

The second row failed where only the receivers with the sharpest baselines saw the scatter. Their doubts moved all weight to those that saw nothing.
The last row at first counted the noise of loose ties too, and kept `sliding-halves` from reopening.

**Cost.** Such a survey is now closed nearly all the time. Before, it opened 0 to 0.33.

**Open.** Of 16 fresh runs, one broke `honest`, for three rounds before the second fixes. Nobody misled.

**Tests.** `tests/stake/gnss/test_poor_receivers.py`, and the expected failure `from_the_first_fixes`.
