# Rehearsing real devices

**Problem.** Real stakes had been run only by a test's bench, and one file took 1.3 s to write, or 7 hours for a fleet.

**`provision`** works out the shared settings once. It wrote `frostmark`'s 20,000 files in 7 s, in one run on a busy machine. It syncs once and renames the folder, so that half a fleet is never left.
It does not guess `start`, since fixed altitudes grow stale from that day.

**`air`** runs the sim's own link emulator with a round of a sixth of the survey's, so that loss, collisions, answers and faults are written once.
Radios are UDP ports, which stakes already spoke. Receivers are pseudo-terminals, since a receiver over UDP would have been a new kind of port that no real stake needs.
`air` starts no stakes: killing and wiping them by hand is what a rehearsal is for. The speed-up is written into each file, since processes that disagree on it would only seem to have wrong clocks.

**The handheld** carries a blank map with the rock and the steep ice, and not the scenario: the elevations are far larger, and the map's format existed.
It takes a fix each second, and tests the 50 m at each, since a snowmobile covers 500 m between two wakes.
