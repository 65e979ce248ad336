# Routes crossed gaps that the stakes had named

Entry: new

**Found by** an independent tester (a model). Routes crossed two gaps of 8 m with one row of stakes between them, a gap of 3 m along a traverse of two rows, and a pair of 3 m that had been listed 40 minutes before.
Each time `status` showed `opening` alarms along the gap.

**Cause.** The central map trusted only its own searches. They take a row that steps to both sides for moved stakes, and forget what only the time asked has shown.

**Fix.** A link under an `opening` alarm is uncertain ground, unless a listed crevasse crosses it. Barring only its middle half left a sliver at the survey's edge, so all of it counts.

**Cost.** False alarms now close central ground too: along a line that only slips, at a very sharp shear margin, and round a group that was replanted.

**Still open.** Such gaps under 5 m are closed, but may not be listed. [Wider ones are](gaps-side-by-side-hid-each-other.md).

**Tests.** `tests/field/zones/test_opening_alarms.py`; the second is expected to fail. Its layout is the tester's, since the searches list the pair on some others.
