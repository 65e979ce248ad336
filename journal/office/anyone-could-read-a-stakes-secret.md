# Any user of a stake's computer could read the fleet's secret

Entry: new

**Found by** a reading of the code. `stake --write` copied the secret into a file of mode 644. So did `provision`, for each stake and the handhelds: only their folder was private, and a copy out of it was not. `office.key` was private already.

**Cause.** Devices' files were written as they had been before they held a secret.

**Fix.** A file that holds the secret is created with mode 600. The unit's dynamic user could not read root's file then, so the unit first lets the group `dialout` read it. That line has passed only `systemd-analyze verify`.

**What lost.** `LoadCredential` moves the file, and with it every path that is relative to it.

**Test:** `test_only_its_owner_can_read...` in `tests/fleet/test_provision.py` searches every file that the two commands write for the secret and the office's key.
