# `submit` said "refused" while its host restarted

Entry: T7

**Found by** an independent tester (a model), 89 times in four runs under faults: a retry of a stored reading exited 2, "the run has ended".

**Cause.** A host removes `control.json` on any orderly exit, and the client took its absence for the end of the run.

**Fix.** A `host`'s run has ended only if its folder has `finished`. Until then `submit`, `collect` and `handheld` exit 75.

A later run under faults still had 8 refusals, while an empty replacement was loading and had no `run.json`. A host now marks its folder before it loads anything.
That left 1 refusal in 10 replacements, while Python started, so a client waits 2 s for the mark.
And a stake that is full no longer exits 3 for a key that its host knows to be acknowledged.

**Left as it is.** A folder that does not exist by then exits 2, since it cannot be told from a mistyped name.

**Tests:** the last three of `tests/engines/host/test_client.py`, and `tests/engines/host/control/test_server.py`.
