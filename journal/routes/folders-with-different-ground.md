# A route depended on the order of the folders

Entry: new

**Found by** an independent tester (a model), on real processes.

**How it showed.** A lake was added to the outline, and a replaced host took the new file. `route run1 run0` went round the lake, and `route run0 run1` over it.

**Cause.** So that a file that was only saved again locks no host out, the ground's files had left a run's identity. The field tools read the first folder's alone.

**Fix.** Where the folders' copies differ, each is read, and they must give the same ice and heights. Otherwise both are named.

**Test.** `tests/field/test_survey.py::test_folders_may_have_saved_the_outline_again_but_must_agree_on_it`.
