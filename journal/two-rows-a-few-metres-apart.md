# Two rows a few metres apart

Entry: H15

An independent tester (a model) found that twelve stakes in two rows, 4 m apart, took their own mirror image for 100 rounds of 120, with no fault.

In such a band, changing sides alters a range by about its noise. Of 300 patches laid from simulated ranges, 38 were twisted, by up to ten of their own deviations.
The hand's log-odds trusted those deviations, and reached 6 to 9 for the wrong hand.

A patch now knows when it is that flat (`flat_band_m`). Its log-odds then count for 0.3, and its stake's region reaches across the band.

| such layouts | runs that break `honest` | open share |
|---|---|---|
| before | 9 of 120 | 0.73 |
| only the log-odds discounted | 6 of 120 | 0.44 |
| and regions that reach across | 3 of 200 | 0.43 |

The three that are left fall to 75 or 83%, which is two or three stakes, for one to nine rounds. `tests/stake/test_awkward_ground.py` has four seeds that failed before,
and `test_known_misses.py` one of the three.
