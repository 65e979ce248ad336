# Hosts died with the reader of their stderr

Entry: new

**Found by** an independent tester (a model). When the pipe's reader went, as in a dropped ssh session, all three hosts exited within 10 s, with nothing in their logs.

**Cause.** The progress bar's write raised, and any `OSError` ends a run. A reader that hung would have blocked the host.

**Fix.** The bar and the warnings go through one writer that drops what it cannot write at once.

**Test:** `tests/engines/host/test_console.py`.
