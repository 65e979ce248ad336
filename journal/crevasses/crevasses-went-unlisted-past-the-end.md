# A new crevasse was not listed long past the record's end

Entry: new

**Found by** an independent tester (a model), on real processes. An 8 m gap was listed at the record's end, but not by `crevasses` or `export` with `--at 15d`.

**Cause.** The last search used the places of the time asked, and a stake has none once its region passes a third of the radio's range.

**Fix.** It uses those of the record's end. What it finds is then carried on at the stakes' velocities.

**Test.** `test_a_new_crevasse_is_still_listed_and_rides_on_when_every_region_has_widened`.
