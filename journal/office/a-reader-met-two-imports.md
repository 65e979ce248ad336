# A reader saw two moments of an office

Entry: new

**Found by** an independent tester (a model). A loop of `open_run(...).at()` ended in `ArrowInvalid` within 12 imports. A reader could also take a stake's estimate as complete, and lack the alarms that it rested on.

**Cause.** `Record` listed parts once and opened them at each use, and `News` listed them again. An import replaces parts in place.

**Fix.** A `Record` holds the content of an office's parts, and `News` reads those. `at_one_moment` waits for a writer, and opens the folder again if any file changed meanwhile. A writer that changes nothing for 10 s is not waited for.

Rejected without a trial: a shared lock for every reader, since a paused one would stop all imports; open files, since a season has about 700 parts; and memory maps, which crash if `cp` shortens a file.

**Cost.** A reader holds the office's compressed parts in memory, and waits while an import writes. From its fourth try it keeps writers out as it opens the folder, [for a second at most](a-paused-reader-stalled-the-office.md).

**Test:** `tests/office/test_readers.py`. With two reading processes and 25 imports, each of 1,939 reads gave the state after a whole import.
