# Resetting the stakes to their grid closed a crevasse

Entry: new

**Found by** an independent tester (a model), on real processes. Stakes were replanted 120 m upstream at their first spacing. A crevasse of 1.6 m was then listed as closed, and a route crossed it.

**Cause.** It was measured by the links of its first banks for ever, wherever those stakes now stood.

**Fix.** A stake's readings count for a crevasse only up to the last time at which it was seen in that ice.

**Test.** `test_a_crevasse_does_not_close_when_the_stakes_are_reset_to_their_grid`.

**Cost.** A crevasse whose stakes were all replanted is never measured again, so it stays barred if it closes later.
