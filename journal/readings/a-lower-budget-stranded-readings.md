# A lower budget stranded readings

Entry: stake-5

**Found by** an independent tester (a model). After `settings` cut the budget to 1,500, a stake held six times what it could refill. Two lost disks, 60 rounds apart, took 35 of its 35 readings.

**Cause.** `settings` asked only whether the next notice could be carried, and left out the bytes that are set aside for answers.

**Fix.** It works out the ledger's limit before and after, for a lone stake and for a crowd, and refuses any fall unless the operator states that the readings are collected.

**What lost.** Each stake could wait until its own log fits. But the budget and the bandwidth set the length of a tick, so stakes that differ in them would take each other's time for wrong.

**Test:** `test_a_change_that_could_strand_readings...` in `tests/fleet/test_settings.py`.
