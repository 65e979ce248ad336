# New settings moved the map's grid under its bars

Entry: new

**Found by** an independent tester (a model). After a change of `ranging.range_m` or of the speed bound, handhelds showed a crevasse 145 m from its place.

**Cause.** The grid's origin follows from the speed bound, and its cells from the shorter of the two ranges. The frames' checksum covered only the radio's range, and stored bars named no grid.

**Fix.** The checksum covers the shorter range. Stored bars carry their grid, and are drawn anew on another, a quad wider. Dropping them would have been simpler, but a wipe just then could lose the bar.
The stored places of neighbours had the same fault, and are now in metres. No release has written either slot.

**Tests.** `keeps_its_place_through_a_change_of_settings`, `outlasts_a_change_of_range` and `test_frames_of_another_survey`.
