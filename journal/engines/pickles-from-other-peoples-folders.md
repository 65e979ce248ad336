# Pickles were loaded from other people's folders

Entry: K134, outside-23

`--resume` unpickled any checkpoint. An independent tester (a model) found that the list of allowed classes for `kept/` let a file choose pointers, through `numpy.ndarray`.

Both are now signed with a key that stays in the user's home. A longer list of rules for the unpickler would have been open to the next trick.
On the way, a link in `kept/` proved able to lead its pruning to any folder, so links are not written through.

Cost: a run is resumed on another machine only with the key, and each user makes `kept/` anew.

Tests: `test_another_users_checkpoint_is_refused`, `test_another_users_file_is_never_loaded`, `test_a_link_does_not_lead_the_pruning_to_the_users_files`.
