# `collect` exited 0 before a host had its readings back

Entry: T10

**Found by** an independent tester (a model): on a replaced machine, `collect` exited 0 with none of six submitted readings.

**Cause.** A stake got its readings from the mirror only at a wake, and the crew did not look whether any were owed.

**Fix.** The crew has each stake take all that it is owed first, and counts one that cannot as failed, which exits 75. A host sends out no crew until 2 s after its start
and after the last piece of its logs came back. It cannot know how much others hold for it; one that is out of reach already makes `collect` exit 75.

**Test:** `tests/engines/host/test_crew.py`.
