# Age between rare fixes

Entry: new

**Found by** an independent tester (a model), in my fix for [predicted tracks](../routes/predicted-tracks.md). With a fix an hour, sound stakes were called silent or vanished, and a route passed 15 m from one that really had.

**Cause.** While a region was carried between fixes, `age_s` counted up. The field tools take it for the time since a stake last heard.

**Fix.** Neighbours that confirm the carried region are evidence, and reset the age. The region still grows.

**Test.** `test_region.py::test_between_rare_fixes_only_a_real_change_ends_a_regions_growth`. It cost nothing.
