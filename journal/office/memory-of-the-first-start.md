# A real stake's first start needed 410 MB

Entry: T19

**Found by** an independent tester (a model), who measured a first start on one core. The manual asks for 300 MB.

**Cause.** One worker compiled every kernel, and the compiler keeps all that it has made.

**Fix.** On a real stake one worker runs at a time, and makes way for a new one once it has saved a kernel and holds over 150 MiB.
The same measurement now peaks at 187 MB.

**Cost.** A real stake's first start uses one core, and loads the compiler several times.

**Test:** `test_a_frugal_worker_that_has_grown_makes_way_for_a_new_one` in `tests/engines/test_firmware.py`.
