# An inspection lifted the bar of a gap that opened after it

Entry: new

**Found by** an independent tester (a model). A partition barred its line from 60 minutes on, and a crew found it sound at 170. At 190 the far bank moved 20 m and restarted, and `route` led over the gap.

**Cause.** No link across the gap could be read, so only the stakes' places showed the leap. Its bar was dated by the `cut` alarm, or by when a reading was due, and both came before the visit. A link that was torn too kept only the tear's date.

**Fix.** For each inspection in force, leaps are looked for again, from the places that were published at the visit. The bar of a torn, parted or deserted link that leapt after a visit is newer than that visit. A later one lifts it.

**Not chosen.** Dating a leap by the first stop of the trail that shows it. Stops are up to a day apart and the last is always the present, so a crew that had seen the gap could not lift its bar.

**Cost.** One more pass over the links for each inspection. If a bank leapt before a visit, and its stakes publish their new places only after it, the bar returns and needs a new inspection.

**Test.** `test_it_gives_way_to_a_later_leap_of_unread_links_until_a_crew_has_seen_that` failed for 20 m under a `cut`, and for 30 m without one.
