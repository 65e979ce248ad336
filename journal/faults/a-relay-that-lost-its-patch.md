# A relay that had lost its patch

Entry: new

**Found by** the suite, once patches were rebuilt more often. Stakes that only a ring without ranges joined to the receivers fell to 73% coverage after ten hours.

**Cause.** A stake with overdue links passes on no beacons, but only while its anchors confirmed its place. Once they did not, it relayed again, and the stakes behind it stopped allowing for a slip.

**Fix.** It stays out of the flood if links have ever held its place in this life.

**Test.** `test_unseen_motion.py::test_ground_that_only_stakes_without_ranges_join_to_the_receivers_widens_too_and_reopens`.
