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

**Not fixed.** 1.7 m would do here, but 1.0 m already left [5 of 40 surveys of twelve](../project/realistic-defaults.md) partly closed, with sound receivers.
The cause is that a stake does not measure its own receiver's scatter, and I did not try that.

**Test,** expected to fail: `test_regions_hold_though_all_receivers_scatter_by_4_m`.
