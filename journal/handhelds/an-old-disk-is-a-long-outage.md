# An old disk is a long outage

Entry: R23

**Problem.** [An independent tester (a model)](../checking/a-test-before-0.11.0.md) sent both banks of a gap back to copies of their disks that were older than the links across it. Handhelds and the office showed the gap as clear for good.

**Cause.** A stake doubted its links only if its disk was *empty*. But what hides a gap is a link that both its ends have forgotten, whatever else their disks hold.

**Design.** A stake cannot tell an old copy from a power cut that began when the copy was taken, so it does not try. At each boot it notes a *hole*, from the last time that its disk knows of until now. An empty disk is a hole with no beginning.
A link whose first reading comes after a hole is in doubt, until its history comes back or its far end says that it had no hole then.
