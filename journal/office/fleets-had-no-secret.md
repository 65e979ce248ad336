# A fleet had no secret unless one was asked for

Entry: new

**Found by** an independent tester (a model). `provision` wrote files without one, so stakes believed any radio in range.

**Cause.** The secret was a separate file, which the operator had to make and copy to every stake.

**Fix.** `provision` draws one, and a name for a survey that has none. It stands in each device's own file, so crews copy what they did before. A second file would have left a stake dead if it was forgotten.
A rehearsal, which runs on loopback, has none.

**Cost.** 14 bytes a frame. Release 0.9.0 refuses a file with this key.

**Test:** `test_each_fleet_has_a_secret...` in `tests/fleet/test_provision.py`.
