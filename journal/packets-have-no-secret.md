# Hosts' packets have no secret

Entry: T21

**Known** from the manual. Packets are signed with the run's settings, and taken only from a listed address and port. A program that knows the command line, and can
bind a dead host's port, is heard as that host. Radio frames are not signed at all.

**Not reached.** It needs a secret that operators give to every machine, and bytes in every frame.

**Test:** `test_a_program_that_knows_only_the_command_line_...` in `tests/engines/test_processes_hosts.py`, which is expected to fail.
