# Two swapped counts silenced a stake

Entry: load-3

**Found by** an independent tester (a model). `ANSWERED,1202` before `ANSWERED,1201` kept a stake off the air for 64 rounds.

**Cause.** Any fall was taken for a reset, and the radio's whole life was paid for again.

**Fix.** A count a little below the last is ignored, unless the answers allowed since could reach it from zero. No line costs more than those, plus 32.

**Test:** `test_counts_of_answers_that_come_out_of_order...` in `tests/engines/device/test_devices.py`.
