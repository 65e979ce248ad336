# A real stake started on unsafe settings

Entry: new

**Known** from the list of 0.9.0's bugs. A file could lack a secret (K33) or a survey's name (K36), and could have its radio on an open network (K35). A radio could leave its answers uncounted (K44).

**Fix, for the files that `provision` now writes.** They have `secret` or `unsigned` at the top, and `vetting.py` refuses them without a name or a private link. A radio that has given no count after three wakes is told
an address that nobody ranges. It can still range others; an exit would have taken its stake's refills and alarms too.

**What lost.** The first version refused every file that had neither an `office_key` nor an earlier release's disk. That left a planted, hand-written stake dead after an ordinary wipe, and refused every file
that followed 0.9.0's manual. Nor can such a file be given the new keys first, since 0.9.0 refuses them.

**Still open.** All four rows, for hand-written files and fleets of earlier releases, which only warn. A new hand-written stake has the inputs of a planted one that was wiped.

**Tests:** `tests/engines/device/test_vetting.py`, with the expected failure `without_a_secret_is_refused`, and `test_a_radio_that_does_not_count_its_answers_gives_none_until_it_does`.

**Later:** [no file is exempt](unsafe-files-are-refused.md).
