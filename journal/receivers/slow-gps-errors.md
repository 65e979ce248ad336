# GPS errors that last for hours

Entry: W43

**Found by** an independent tester (a model). With 1.5 m of error, 90% of it shared and fading over three hours, coverage fell to 63%. A track averaged fixes as if each were fresh, and a stake averaged receivers as if each were apart.

**Fix.** The data sheet now states such errors. A track's filter has the slow error as a third state, so its stated noise is true, the error does not pass for motion, and the gate and the learnt scatter allow for its steps.
A region's bias term takes the receiver's own part with its other errors, and three deviations of the shared part besides: that part takes every stake out at once, so it must be held nearly always.

36 stakes and six receivers for a day, ten seeds, two of them with a surge. The data sheet is true in both columns.

| fresh, own and shared error | before: runs under 90%, receivers named, open share | after |
| --- | --- | --- |
| 0.1, 0.47, 1.42 m | 10, 54, 0.71 | 0, 0, 0 |
| 0.3, 1.5, 0 m | 6, 53, 0.91 | 0, 0, 0.20 |
| 0.7, 0.7, 0.3 m | 0, 1, 0.98 | 0, 0, 0.97 |

**Cost.** A shared error of 1.4 m closes the ground, and an own one of 1.5 m most of it. The filter averages some of it away over days, and the bias term takes no credit for that; nor does the test of one receiver against the others use that it is shared. Both err on the safe side, and are where to look for open ground.

I did not measure the filter and the bias term apart.

**Test.** `tests/stake/gnss/test_slow_gps_errors.py`.
