# An upgraded host logged no earlier places

Entry: new

**Found by** an independent tester (a model). Under 0.11.0 a hazard was recorded, and its slab slid 30 m. The hosts were upgraded, one machine died, and `route` led into the hazard.

**Cause.** Release 0.11.0 logged no places, and the upgrade logged only each stake's last. A successor thus knew nothing from before the slide.

**Fix.** The upgrade also logs each stake's newest row at every stop, and at the sighting of each hazard in the host's folder.

**Rejected.** Replaying the whole record through the writer that picks places would serve any time. But it handles each row in Python, and a month of 300 stakes has 13 million, while the host's stakes wait.
So a hazard that reaches the folder after the upgrade, and was seen before it, has only the stops. That is a known issue.

**Cost.** One logged estimate for each stake and day of the record, and one for each hazard. The record's times and stakes are read about once, as before.

**Test.** `test_an_upgraded_host_logs_where_its_stakes_stood_at_each_stop_and_sighting`.
