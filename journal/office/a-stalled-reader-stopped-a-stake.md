# A stalled reader stopped a real stake

Entry: load-2

**Found by** an independent tester (a model). With `--json` into a pipe that nobody read, the stake stopped after about 100 wakes. So it did with a stopped terminal for its log.

**Cause.** It wrote to both from its only thread.

**Fix.** Each stream has a thread and a queue of 2,000 lines. Asking `select` first would cut long lines short, and a terminal may block after it.

**Test:** the first two of `tests/engines/device/test_mishaps.py`.

A real handheld printed in the same way, and a UDP radio's name was looked up in the loop too. Both now use a thread.
