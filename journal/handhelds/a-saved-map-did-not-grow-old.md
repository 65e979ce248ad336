# A real handheld's file did not grow old

Entry: public-23, outside-22

**Found by** independent testers (models). A handheld that was switched on without a fix left its expired map in place, and `route` gave a way over it. `map --watch` drew a dead handheld's file anew for hours, each time as current.

**Cause.** The file had no date, so every reader took its own time for the present. The handheld did not touch it without a fix, and the page was dated by its drawing.

**Fix.** The handheld writes in every round, with no clear ground unless it has a fresh fix and the right time. The file has a `stamp` of the wall clock, from which `map` and `route` take the present, and say `STOPPED`.
A page is dated by that stamp. Under `--watch`, a file without one is dated by its last change. The handheld's own page now reloads itself, and warns in the same way. Files are written before anything is printed.

**Cost.** A team that loses its fix has no clear ground until about two rounds after the next.

**Tests.** `test_without_a_fix_its_file_has_the_hazards_and_no_clear_ground`, `test_the_file_of_one_that_has_stopped_expires_by_the_wall_clock`, and in Chromium
`test_the_watched_page_of_a_handheld_that_has_stopped_says_so_and_expires`.
