# A fleet that gained a name lost its office

Entry: new

**Found by** an independent tester (a model). An upgraded stake with a secret demands a survey's name. Its office then refused either the old files or the new.

**Cause.** Disks could gain a name, but offices, parcels and lists were compared exactly.

**Fix.** An office takes a scenario that only adds a name, if a stake has the same waypoint in both. It notes that in `was-unnamed.txt`, and then takes unnamed sources too. Any other office takes them with `--of-this-survey`, since they may be a neighbour's. Each refusal gives the step.

A second tester found that one import with a mistyped name then renamed the office for good. The name can now change until a gateway's file or another office bears it out, which `named.txt` records.

**Test:** `tests/office/test_naming.py`.
