# `kept/` hid damage to the readings

Entry: outside-24

**Found by** an independent tester (a model). One bit flipped in `acks/`. The tools noticed only once `kept/` was deleted, when the damage had reached the backups.

**Cause.** Kept work knew a part by its name, size, time and footer.

**Fix.** It knows a part by a hash of its bytes.

**Cost.** The field tools read all of `acks/` and `estimates/` once, on four threads.

**A slip.** My first version matched no part's mark, so the maps had no readings and opened a gap. `test_spoilt_maps.py` caught it.

**Test.** `damaged_readings_give_the_same_answer_with_kept_as_without`.
