# An older mark replaced a newer one

Entry: user-14

**Found by** an independent tester (a model).

**How it showed.** Two crews' files were entered out of order. The stake kept the mark of 1 July, which the ice had left 4 m behind, in place of that of 21 July.

**Cause.** Marks were ranked only within one file.

**Fix.** `newer_marks` compares each with the one in the stake's file. For a fleet, the newer mark stays and is named, and the others are written. For one stake the command refuses, with both dates.
A mark of the same time still replaces the old one, so that a slip in typing can be mended.

**Test.** `test_an_older_mark_never_replaces_a_newer_one`.
