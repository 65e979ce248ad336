# A hung receiver's sentence passed for current

Entry: new

**Found by** an independent tester (a model), as a lead from the code. A test with a mock receiver showed it.

**Cause.** A sentence's time could fall a whole round behind the timer, and the two are compared over 30 to 60 s. With rounds of a minute, a time that never moved passed.
The stake names a receiver whose fixes repeat, but it took the first, however old.

**Fix.** The time must also have advanced by half of what the timer has.

**Test.** `tests/engines/device/test_devices.py::test_a_receiver_that_hangs_on_one_sentence_gives_no_fix`.
