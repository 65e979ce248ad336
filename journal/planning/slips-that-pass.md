# Two slips of input passed in silence

Entry: G14

**Known** from [reading tables](reading-tables.md).

**Speeds in metres a day with no unit: fixed up to 20.** They were read as metres a year. A file with no unit whose fastest ice is 20 or less is now
refused until `--velocity-unit` says which. A higher limit would refuse most Alpine mosaics in metres a year, which are the documented default, for the
sake of the few outlets that are faster than 20 m a day.

**A position mistyped by a few km: open.** Without a log of ranges nothing contradicts it. The file is the same as that of a survey with one lone stake,
which the contract allows, and which stays honest: it publishes the whole survey. Refusing it would refuse documented input.

**Tests:** `test_slow_ice_with_no_unit_is_refused_until_it_has_one` in `tests/field/plan/test_terrain.py`, and the two after it, which are expected to fail.
