# A restart erased a known crevasse from every handheld

Entry: G4

**Found by** an independent tester (a model). A surge left a crevasse 2 m wide, which handhelds barred. Two days later all stakes
restarted with their disks, and from then on 270 of its 303 m were clear.

**Cause.** `opening` and the links' slow trends were in memory. The same mistake had two more forms: the alarm ended when the
*rate* eased, though a crack that stops widening is still there, and when a stake began a new life.

**Fix**, in `hazard_map/cracks.py`. An alarm holds the link's range before it opened, and ends only when the range is back within 0.5 m of
that. It is on the disk, and each end tells the other in every edition. A new life goes through its logs again, which
restores the trends, and finds a crevasse that opened under an earlier release. A hazard that cannot be drawn for want of a place now waits for one.

**Failed attempt.** I expected the logs alone to restore the alarms after a lost disk. When one side is wiped, only the links across
come back, and there is nothing left to compare them with. With each side wiped in turn, 0 of 31 alarms returned for a 6 m gap,
and 22 of 51 for the surge. Hence the word to the other end. A tolerance of 0.3 m was also too tight: the earlier range is
known to about 0.15 m, and one alarm in 31 outlived its gap.

**Test.** `tests/stake/hazard_map/test_cracks.py`, with disks and without.

**Cost.** Eight bytes an edition for each open link, six at most. A false alarm no longer fades. [Wipes in quick succession](a-crevasse-through-two-wipes.md) came later.
