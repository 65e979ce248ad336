# Busy hosts

Entry: T22

**Known** from [scaling out](scaling-out.md).

**Fixed:** skipped rounds were hidden behind a small lag. `status` now says how many there were, and `check` [counts the rows that they cost](check-passed-records-with-gaps.md),
as it does those of a life that was killed while it loaded. Test: the last of `tests/cli/test_status.py`.

**Open:** `ask` and `submit` time out on a host that cannot keep its speed-up. That costs time and no right answer. A replaced machine can repeat rows in `acks/`, which every reader counts once: it cannot know
what the lost folder holds, and that folder may never turn up. The last test of `tests/engines/host/test_acks.py` shows it, and is expected to fail.
