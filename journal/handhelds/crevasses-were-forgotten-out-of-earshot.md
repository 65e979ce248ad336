# A handheld out of earshot forgot its crevasses

Entry: new

**Found by** an independent tester (a model). An hour after a team left the stakes, its saved map had no bar. If the stakes then lost their disks, `route` crossed the gap.

**Cause.** The bars of an expired edition were drawn only under a mark for new disks, even if no later edition had been heard. The chart was then saved over the file.

**Fix.** They stay on the chart until a live edition has clear ground or a crevasse in their tile. They widen at the speed bound, but never over ground that is drawn.
The first version lost the bridges between a bar and the map's edge, so they are two cells wider too.

**Test.** `test_a_handheld_out_of_earshot_goes_on_showing_its_crevasses`.
