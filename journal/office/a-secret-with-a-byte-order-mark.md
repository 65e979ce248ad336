# A byte-order mark changed the secret

Entry: public-30

**Found by** an independent tester (a model). A stake whose secret was saved by a Windows editor heard nobody, and `--status` said that its radio worked.

**Cause.** The mark counted as part of the secret.

**Fix.** It does not, and UTF-16 is refused by name. After 20 wrongly signed frames in a row, `--status` names the secret.

**Cost.** Where every machine's file has the mark, the secret changes with the upgrade, so they must all be upgraded together.

**Test:** `test_a_secret_from_a_windows_editor...` in `tests/engines/device/test_mishaps.py`.
