# Two runs of one scenario were taken for one

Entry: L20

**Found by** an independent tester (a model): `readings` dropped the second run, and `check` called two sound runs broken.

**Cause.** Nothing in `run.json` tells them apart, and `readings` compared only the scenario.

**Fix.** One rule serves all readers. Hosts must share their start and speed-up. Folders of a run on one machine may not have one writer under two
random tokens. A new id in `run.json` would not have served older records.

**Test:** the first of `tests/record/test_folders.py`.
