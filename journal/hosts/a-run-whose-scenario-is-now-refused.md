# After an upgrade a host refused the scenario of its own run

Entry: new

**Found by** an independent tester (a model). A run that 0.7.0 began had a column `altitude`, which is now refused. Renamed, as the message advised, it was "another run".

**Cause.** `host` doubted and mended a scenario before it looked whether its folder had been begun with just that. Any new doubt, and the trimming of padded ids, locked it out.

**Fix.** If the scenario as it stands means the same as the folder's copy, the copy is run. An empty replacement is given another host's `scenario/` folder.

**Test:** `test_a_run_goes_on_with_a_table_that_an_earlier_release...` in `tests/record/test_folders.py`.

**The same for a planned survey.** Its `outline.gpkg` had only been opened by a GIS, or planned again, and it was "another run", since a run's identity hashed the ground's bytes. No stake is told of the ground,
so it is left out. A host that is given other bytes says that maps go on using its copy. Test: `test_an_outline_that_was_saved_again...`, in the same file.
