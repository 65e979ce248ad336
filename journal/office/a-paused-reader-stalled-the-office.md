# A paused reader stalled the office's writer

Entry: new

**Found by** an independent tester (a model). `readings RUN/office` was stopped as it opened the folder, and 20 s later every `ask` of the running survey timed out.

**Cause.** The fix of [a reader that saw two moments](a-reader-met-two-imports.md) gave readers a shared lock on the writers' file. A writer waited for that without limit, in the emulator's own loop.

**Fix.** Readers lock a second file, `.busy`. A writer waits a second for it, and then puts a new one in its place. So a paused reader delays one write, once. It finds the files changed when it goes on, and reads again.

Rejected without a trial: a backhaul that keeps its rows for later, which leaves `import` hanging; and readers that never hold a writer back, which frequent imports could starve.

**Cost.** A reader that takes over a second to open the folder gives up, with exit 75, if ten tries in a row are overtaken.

**Test:** `test_a_paused_reader_does_not_hang_an_import` in `tests/office/test_readers.py`.
