# A damaged slot freed a receiver that no mark had proven

Entry: new

**Found by** an independent tester (a model).

**How it showed.** One bit was flipped on each of four receivers that waited for marks. After a restart, all six stakes claimed under 3 m while 12 m off.

**Cause.** The slot holds a doubt, and read as empty when it could not be read.

**Fix.** The receiver then waits for a mark. That is not written back, so a passing error costs only one life.
By reading, the slots of the `gps` alarm, of severed links and of the last move have the same fault. They are not mended yet.

**Test.** `test_a_receiver_waits_for_a_mark_while_its_proof_cannot_be_read`.
