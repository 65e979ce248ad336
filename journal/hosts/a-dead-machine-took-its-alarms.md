# A dead machine took its alarms with it, and a bar lifted

Entry: spares-6

**Found by** an independent tester (a model). A gap of 2 m tore seven links, stakes raised `cut`, and `route` found no way. That machine died, and once a spare had taken over, `route` led straight across.

**Cause.** Hosts copied only readings. `alarms/` lay on one machine, and wiped stakes cannot raise `cut` again. The last places of vanished stakes went the same way.

**Fix and cost.** Both are [in the host's log](all-that-closes-ground-is-in-the-log.md) now.

**Tests.** `test_a_successors_folder_closes_the_ground_that_the_whole_record_does`, and the rest of `test_heritage.py`.
