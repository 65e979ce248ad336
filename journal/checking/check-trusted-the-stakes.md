# `check` trusted the stakes' own word

Entry: T3

**Found by** a model that read the checker against the contract, and confirmed each case on a made-up record.

| it passed | now |
|---|---|
| a restarted stake under `loss = 1`, or alone in a partition, that reset `age_s` and halved its region | it stays bound while it has no live link and no working receiver, whatever its age says |
| anything after a host's restart that nobody declared | the host's own reports place the restart |
| a record with no `traffic/` | a stake that ran 10 rounds without a row breaks `budget` |
| a handheld that sent 100,000 bytes an hour | it exits 1 |
| one handheld with 38% unusable, pooled with sound ones | each is judged alone |
| a handheld with no rows | printed as unchecked |
| stakes that drifted off or onto an unchanged map | positions are taken in every round |
| a recovery to a baseline from the cold start, kilometres wide | printed as unchecked |

The first version of the first row forgot frames in flight, and a tester made it fail a sound run with delays of 100 s. A moved stake's neighbours are now found with the map's scale, as the emulator finds them.

**What cannot be done.** Which readings an estimate uses is inside the stake. A rule that a usable stake must have some
acknowledged reading would catch only a stake that acknowledges nothing at all. `check` now always prints this clause as one that
a run cannot show. The last rounds of a declared silence on a late machine stay unchecked, and the last line says so.

**Tests:** the last tests of `test_widening.py`, `test_budget.py` and `test_recovery.py` in `tests/record/promises/`, and
`tests/record/test_clear_ground.py`.
