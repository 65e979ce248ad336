# An upgrade forgot what a host was owed

Entry: new

**Found by** an independent tester (a model). Under 0.11.0 a host was wiped while both its keepers were down, and `route` refused its folder. It restarted on this release, and `route` led over a gap of 8 m.

**Cause.** [The debt](a-restart-forgot-what-a-host-was-owed.md) went by a mark that 0.11.0 never wrote. That release said so only in its report, which the next life superseded.

**Fix.** A host writes the mark before its first report, if the newest report in its folder says `lacks_readings` and has no `failing_disks`, which this release added.
Reports of this release must not count, since they also say so while inherited facts wait to be saved. A host that had already forgotten by a restart under 0.11.0 is not caught.

**Cost.** A host reads its folder's reports once more as it starts.

**Test.** `test_a_host_that_lacked_its_readings_before_an_upgrade_is_still_owed_them`.
