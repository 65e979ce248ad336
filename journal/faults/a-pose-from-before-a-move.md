# A pose from before a move

Entry: new

**Found by** the test suite, after a redraw. One stake of a replanted corner went back to its old place, 69 m off, and was usable there to the end of the run.

**Cause.** A peer outside the corner still had some of its stakes in its patch, where they had been. The two patches shared a line, so the stake took the rim for a neck, and got a pose.
Its own range to that peer was 47 m longer than the pose said, and nothing compared them. The pose was withdrawn five rounds later, but the mode stayed, with no image and no link.

**Fix.** A crossing must fit the range to its peer. A mode that links have never held goes when its image does.

**Tests.** `test_neck.py` and `test_stake.py` have one each, and `test_awkward_ground.py` has the corner.
