# Reset clocks undid a change of settings

Entry: new

**Found by** an independent tester (a model). Four neighbours booted with their disks and clocks 30 days behind. They went back to their files' settings for good, sent up to 8,200 bytes an hour against 4,500, and were cut off.

**Cause.** Whether a notice was in force was worked out anew in each round, from raw clocks.

**Fix.** A stake goes by the survey's time. Once it and a neighbour have seen the notice's time come, it notes that beside its disk. Its own word is not enough, or one fast clock would hold it early for good.

**Test:** `test_clocks_that_are_reset_undo_no_change` in `tests/fleet/test_settings.py`.
