# Stakes raised `opening` on calm ice, for good

Entry: new

**Found by** a run of 600 stakes along traverses, for five days with no fault. Three links ended under alarms, though none changed by over 2 cm a day.

**Cause.** The stakes' stored readings, put through the detector again, gave the same three. In each, one mean was about 0.3 m off, so the lively filter won and gave a
rate of 0.22 m a day. That rate got the error of a line through four days, 0.02. Both ends hold the same readings, so the [rule of two ends](../handhelds/crevasses-that-handhelds-miss.md) took
one piece of noise for two witnesses. The same rate was then carried back over those days to find the link's shortest range. That came out 0.7 to 0.9 m too short, so the alarm could never clear.

**Fix.** A link's shortest range is no shorter than its shortest reading, and a link is suspected only once its range has changed by the 0.5 m that an alarm needs in order to stand.
The same readings then give no suspicion at any of the 600 stakes. Real rates that pass the rule's eight errors have mostly moved a link that far already.
The run itself, which takes an hour of CPU, was not repeated.

**Not false: the alarms after a long partition.** `test_a_six_hour_storm_is_weathered_only_by_widening[partition]` ends with `opening` alarms, which were once listed as false.
Its cut-off stakes also surge for four hours. Five of those links were compared with the truth. All cross the edge of that group, and had truly grown by 0.7 to 1.8 m.

**Test.** `test_one_noisy_mean_on_calm_ice_is_no_crack` in `tests/stake/hazard_map/test_both_ends.py`.
