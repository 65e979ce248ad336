# Busy hosts

Entry: T22

**Known** from [scaling out](scaling-out.md).

**Fixed:** skipped rounds were hidden behind a small lag. `status` now says how many there were, and `check` [counts the rows that they cost](../checking/check-passed-records-with-gaps.md),
as it does those of a life that was killed while it loaded. Test: the last of `tests/cli/test_status.py`.

**Timeouts.** A client's patience is in rounds, but a host gave the length that they should have, and a relaying host its own. It now gives what its last rounds really took, and tells a client that
repeats itself before the stake has answered. A client that was itself without a core gave up with the answer in its queue, and one whose host's queue was full read no reply. Tests: the last of
`test_pace.py`, `test_desk.py` and `test_client.py` in `tests/engines/host/`.

**Rows of `acks/` twice.** A replaced machine records again all that the mirror gives back. It must, since the lost folder may never turn up, and it cannot know whether it will. So each folder has every row once, and
only the two together overlap. `Record.table` now gives such a row once, as `check` and `readings` always counted it. No fix is possible for a program that reads both folders' files as they are: it must take distinct rows, as docs/record.md says.
Tests: the last two of `tests/engines/host/replication/test_commit.py`, of which the one for the files is expected to fail.
