# `upkeep --fleet` stopped half way

Entry: outside-34

**Found by** an independent tester (a model).

**How it showed.** A spreadsheet had saved the manifest with semicolons. `upkeep` added the stakes, then refused to replace the manifest, and could not be repeated.

**Cause.** The one step that can meet a user's work came last.

**Fix.** The manifest and the waypoints are first written as they stand, so any refusal comes before the fleet changes. A kill between the table and the files can still leave rows without files, which `stake --write` gives.

**Test.** `test_upkeep_adds_nothing_if_it_cannot_replace_the_manifest_and_can_be_repeated`.
