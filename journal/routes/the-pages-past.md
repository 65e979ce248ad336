# The page's slider disagreed with the commands

Entry: G11

**Found by** an independent tester (a model), in Chromium.

**How it showed.** On earlier frames a crevasse that had opened again was "closed", with clear ground across it. One that the command listed
was "not yet seen". In the tutorial's season, 30 of 55 frames had other figures than `crevasses --at`.

**Cause.** `Inventory.replay` took the newest crevasses back to their first day, and measured them only every few frames.

**Fix.** Each frame is searched and measured as the command does it, on up to 8 cores. The page finds a crevasse by its id, not by its place in the newest list.

**Test.** `test_each_frame_shows_the_crevasses_that_the_command_lists_then`, in a real browser.

**Cost.** A page takes one search for each frame.
