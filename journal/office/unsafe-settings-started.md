# A real stake started on unsafe settings

Entry: K121, K136, K138

**Known** from the list of 0.9.0's bugs. A hand-written file could lack a secret (K33) or a survey's name (K36), and could have its radio on an open network (K35). A radio could leave its answers uncounted (K44).
Each was a warning at most.

**Fix.** `vetting.py` refuses the first three, unless the file says `unsigned` or `private_link`. A radio that has given no count after three wakes is told an address that nobody ranges, so it answers nobody.
It can still range others. An exit would have taken its stake's refills and alarms too.

**Whom it spares.** A refusal after `--release` would leave a planted stake dead. Its file cannot be given the new keys first, since 0.9.0 refuses them. So a file that 0.9.0 could have read only gets a warning,
if it has an `office_key`, or a disk that was not begun under these rules. The disk alone would not do: a fleet's stake that is wiped must start again. Emulated devices are spared too.

**Still open.** Such stakes keep all four risks. So that they are not refused, new fleets with `--secret FILE` or `--no-secret` are spared as well: `provision` checks their files, but nothing bars their radios.
A hand-written file of 0.9.0 is refused after a wipe, unless it was given the keys.

**Tests:** `tests/engines/device/test_vetting.py`, and `test_a_radio_that_does_not_count_its_answers_gives_none_until_it_does`.
