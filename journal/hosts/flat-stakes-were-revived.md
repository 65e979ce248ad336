# A restarted host revived flat stakes

Entry: new

**Found by** independent testers (models): first on a host that had lost RUN, and then with one damaged part of `energy/`.

**Cause.** Only `energy/` said what a battery had given, and any damage dropped the whole table.

**Fix.** Each emulator also keeps its stakes' newest rows beside their disks. A life goes on from whichever shows more drawn, and records the rows that `energy/` lacks.

**Cost.** One more small synced file for each emulator every ten rounds, on batteries alone.

**Left.** A machine that loses both folders still revives them. [The mirrored log](what-the-world-used-up.md) has since replaced these files.

**Test.** `test_a_host_whose_folder_is_lost_or_damaged_leaves_a_flat_stake_off`.
