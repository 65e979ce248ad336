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
| and regions of 1.1 times the band | 3 of 200 | 0.43 |
| and of 1.5 times (kept) | 1 of those 3, and 0 of 30 more | 0.21 |

At 1.1 the tester's own survey still missed for five rounds, since a twisted stake may be reflected in the band's edge. So in a band this wide only the GPS stakes are usable now.
The run that is left has 75% in its second round. `tests/stake/surveys/test_awkward_ground.py` has four seeds that failed before,
and that run.

## The run that was left

It had nothing to do with the band. In round 1 a stake had ranges to two GPS stakes, one over a path 10 m long, and both crossings of the rings were 14 m off. Two more stakes built on those, and were 30 m off.

Two rings now count only if both peers have one mode, and their lobes allow for an NLOS path. The first try held such a path at a risk of 1 in 10,000, which made the two lobes of a sound stake overlap. It is now about 1 in 200.
No stake with two lobes is usable, so it costs no open share.
