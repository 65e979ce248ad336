# `submit` said "refused" while its host restarted

Entry: T7

**Found by** an independent tester (a model), 89 times in four runs under faults: a retry of a stored reading exited 2, "the run has ended".

**Cause.** A host removes `control.json` on any orderly exit, and the client took its absence for the end of the run.

**Fix.** A `host`'s run has ended only if its folder has `finished`. Until then `submit`, `collect` and `handheld` exit 75.

**Left as it is.** A folder that does not exist yet exits 2, since it cannot be told from a mistyped name.

**Test:** the last of `tests/engines/host/test_client.py`.
