# Takeovers lost a recorded hazard

Entry: spares-10

**Found by** an independent tester (a model). A hazard was recorded in all three hosts' folders. The machines died one at a time, and after the third takeover `route` led into it.

**Cause.** Only a field tool that was given an old and a new folder together copied a hazard from one to the other.

**Fix.** A running host [logs](all-that-closes-ground-is-in-the-log.md) the hazards and withdrawals in its folder, and writes out those of any log that it is given.

**Cost.** It lists two folders once a second. In time every host has every hazard, once in its folder and once in its log.

**Test.** `test_hazards_and_withdrawals_outlive_one_machine_after_another`.
