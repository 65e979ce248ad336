# A gap while all disks were lost

Entry: new

**Found by** `python -m benchmarks.gaps --tempo hours --seed 2102 --seeds 1`. On the handheld, 95 m of a slab's gap of 2.3 m stay clear until the run ends. The central map bars it. It is open.

**Cause.** The story crashes all 42 stakes at 13,307 s and empties their disks. The slab moves at 13,317 s, while they are off. No stake has a range from before the gap, and none raises any alarm.
So this is the known case of a wipe within minutes of a gap.

**Not tried.** The handheld had mapped the ground before, and could compare the stakes' places then and now. It could also keep ground closed once all its stakes have begun on empty disks.

**Test.** Only that command.
