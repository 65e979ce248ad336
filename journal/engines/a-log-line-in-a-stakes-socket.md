# A full disk hung one stake of each emulator

Entry: new

**Found by** an independent tester (a model), who filled RUN's disk for 5 s. The run waited and went on, but its first stake never published again.

**Cause.** A forked emulator closed the supervisor's files, but kept the objects that held their numbers, among them the handler of `host.log`. Its first stake's
socket got that number. The new warning about a full disk was the first line that an emulator ever logged, and the stake read its date as the length of a message.
Nothing ended a stake that stayed in a wake, and `check` excused its rounds as skipped wakes.

**Fix.** A forked process keeps the log. Every other inherited number is pointed at a read-only `/dev/null` and so is never given out again, whichever object
still holds it. A stake that sleeps for 30 s in a wake, neither frozen nor waiting for its disk, is named and restarted.

**Tests:** `test_a_forked_process_is_heard...` in `tests/engines/host/test_console.py`, and `test_a_stake_that_hangs_for_good...` in `tests/engines/test_processes.py`.
