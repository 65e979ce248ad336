# Hosts' packets have no secret

Entry: T21

**Known** from the manual. Packets are signed with the run's settings, and taken only from a listed address and port. A program that knows the command line, and can
bind a dead host's port, is heard as that host. Radio frames are not signed at all.

**Fix, in part.** `host --secret FILE` derives the packets' key from a secret, and a real stake with `devices.secret` signs each frame, both by HMAC-SHA256 from the standard library. The name of a `--data` folder does not
depend on it, so a running survey can take one up.

**Open.** Machines share nothing but the command line and the files that it names, and the documented command names no secret, so without one they are as open as before. Recorded packets and frames can be sent again, and ranging is the radio's own.

**Cost.** 8 bytes of each frame's budget.

**Tests:** `test_a_program_that_knows_only_the_command_line_...` in `tests/engines/test_processes_hosts.py`, which without a secret is expected to fail, the one before it, and `test_with_a_secret...` in `tests/engines/device/test_devices.py`.
