# Frames in other units passed the checksum

Entry: new

**Found by** an independent tester (a model). Real stakes were given a new speed bound one at a time. Meanwhile some were 150 m outside their regions, with no alarm.

**Cause.** Since [the wider grid](drift-off-the-grid.md), the unit of a place on air follows from the speed bound. The checksum's seed covered only the box.

**Fix.** It also covers the round, the bound and the radio's range. Stakes that differ in one of them are two surveys until all have the new setting.

**A first attempt** took the range on the map. Another independent tester (a model) found that real stakes derive their map scales from their own altitudes, so that they then dropped all
frames. That scale differs by about a part in 10,000, which is a centimetre on the longest link.

**Tests.** `test_frames_of_another_survey_or_version_are_dropped_and_counted`, and the one after it.
