# A lone host's new crevasse was unseen from another machine

Entry: new

**Found by** an independent tester (a model), on real processes.

**How it showed.** One of two hosts was dead, so the other acknowledged nothing, and its new readings were only in its `--data` folder.
`route`, asked where that folder is not mounted, crossed a crevasse of 2.8 m.

**Cause.** The field tools read such readings from the disks, and took disks that they could not find for empty ones.

**Fix.** They refuse, and name the folder, if a host holds acknowledgements back, has recorded none for 30 rounds, and its disks are not there.
A sound host holds a few back for a moment, which is why the 30 rounds are asked for.

**Test.** `tests/field/test_survey.py::test_overdue_readings_on_disks_that_are_out_of_reach_give_no_answer`.
