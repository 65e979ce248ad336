# Predicted tracks passed for new fixes

Entry: H5

**Found by** an independent tester (a model). With a fix a day, a surge within the bound left every stake usable and up to 12 m off. With a fix an hour,
a partition without GPS did not widen.

**Cause.** Between fixes a GPS stake announced its prediction under a new stamp, which everyone took for the time of a fix. The filter allowed for a surge only after eight intervals.

**Fix.** A beacon's track holds at the time of its newest fix, which one more byte gives. The stamp only orders records and says that the receiver works.
From 18 rounds after the last new fix a stake carries its region forward, unless its belief is much sharper than the last one published, wider, or far aside.
So a cold start or a restart between rare fixes still gets a place. The filter allows for a surge once the fastest ice could have moved two deviations of a fix.

I did not put the surge into the track's noise: kriging takes that for independent among receivers, and would have averaged it away.

**Tests.** `test_lively_ice.py`: `test_regions_allow_for_a_surge_between_rare_fixes_and_shrink_with_the_next` (0% before) and
`test_a_partition_widens_though_its_receivers_next_fix_is_not_yet_due`; `test_beacons.py::test_a_new_stamp_does_not_make_an_old_fix_younger`.

**Cost.** A beacon has 20 bytes, not 19. Ground closes between fixes once the fastest ice could have moved about 2 m: with a fix a day and a bound of 14 m a day, the open share is 0.22,
where 0.70 was claimed. Reach then rises and falls with the fixes, so `recovery` can be missed by where an episode falls between two.
