# A radio kept its last limit on answers

Entry: new

**Found by** an independent tester (a model). After `settings ranging.answer_bytes=0`, nine real stakes took no reading in 540 rounds.

**Cause.** With free answers a stake sent no `ALLOW`, so its radio used up the last one and never answered again.

**Fix.** It sends `ALLOW,65535` at each wake.

That showed a fault of `icestake air`, in two tests of `tests/engines/device/test_sleep.py`. Its radio answered `ALLOW` after the `ASLEEP` of a later line, which woke the computer: 988 s suspended, against over 1,130. It now answers in order.

**Cost.** One more line a wake on such a stake's serial port.

**Test:** `test_a_stake_whose_answers_are_free_lifts_the_limit_that_its_radio_was_left_with` in `tests/engines/device/test_devices.py`.
