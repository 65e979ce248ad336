# Last season's file lifted a handheld's bars

Entry: keeper-7

**Found by** an independent tester (a model).

**How it showed.** A year-old `ground.json` of the same glacier was taken without a word, and a recorded moulin was clear in 39 of 40 looks.

**Cause.** Only the box was compared, and times counted from each survey's own start, so any later day of last season was newer. Its readings then counted as recent too.

**Fix.** One function takes both the office's file and the saved map. It refuses another survey's and a simulated run's. A file whose news is dated ahead of the handheld's clock lifts no bar and rules no gap out.
A blank map from `provision` is still matched by its box. It is older than any other file, so it lifts nothing, and a fleet whose start was put off keeps its own.

**What stays.** A forecast that 0.11.0 wrote does not say that it is simulated, and is taken once its time has passed.

**Test.** `test_a_file_from_elsewhere_lifts_no_bar_even_after_a_restart`.
