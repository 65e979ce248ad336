# A backup revived a withdrawn inspection

Entry: K126

**Found by** an independent reader (a model), and shown by a tester: after a backup was copied over the folder, `route` crossed a 2 m gap again.

**Cause.** An inspection was withdrawn by removing its file, which left no trace. Any other folder's copy did the same.

**Fix.** `inspect --withdraw ID` writes an empty file in `RUN/register/`, and one such in any folder wins. Removing the file still works: the register also says which were entered in its folder, so the next reader sees the removal and registers it.
A folder that never had the file withdraws nothing. The same facts can be entered again, under a new id.

**What it cannot do.** A restore that also deletes newer files deletes the withdrawal.

**Files from 0.9.0** have no entry, so an independent tester (a model) revived one. Entering each as it is read would miss one that was removed before the first command.
So the first reader of a folder that has no register writes a census of the names in `inspections/`. A file that turns up later with no entry lifts nothing, and is named. A backup's own census does not outvote it.
At first a folder without `inspections/` got no census, so removing that whole folder still let a backup revive them. It now gets an empty one. A new run begins with an empty `register/`, and needs none.

**Cost.** A copy that has the register and lacks an inspection's file withdraws it, which closes ground.

**Tests.** `test_no_backup_or_other_folder_revives_one_that_was_withdrawn`, `older_than_the_register` and `removed_with_its_folder`.
