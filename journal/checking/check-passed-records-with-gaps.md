# `check` passed records with gaps

Entry: T1, T16

**Found by** an independent tester (a model), who removed six middle parts of a broken run's `estimates/` and got "All five
promises hold", and by a model's reading of the checker against the contract: 39 of 40 stakes that stopped publishing also passed,
as did a record with no estimate at all, and handhelds whose clear ground was all unusable. Another find had the same root:
during a sim run `status` called up to 401 of 600 sound stakes silent.

**Cause.** The only test of a record's extent was the time of its newest estimate. Older estimates were carried through any gap,
and the newest row of any one writer was taken for the present of all.

**Fix.**

- `record/attendance.py` holds the record against "a row for each running stake, each round". A host's report says how many
  rounds it skipped and how many wakes it lost; no more than that is excused, and what is excused is counted and printed as unchecked.
- A run's extent also comes from its machines' reports and the sim's `usage.json`, so a finished run whose stakes stopped is not
  taken for one in progress.
- Each writer lists its parts in `parts/`. A missing part is refused. The same lists give the time up to which all workers of a
  running sim have written, which is the present for `check` and `status`.
- Each handheld is judged by itself, for safety and budget, and counts in the exit code.
- The last line says "All five" only if nothing was unchecked in this run.

**What lost.** Gaps in the parts' numbers prove nothing, since a writer skips a number when a table had no rows. A list in each
part's footer would miss the last part of a writer that writes only `acks/`. Treating every skipped round as a resumed pause for
`widening` would be wrong: a host that skips one round keeps the stakes' inboxes, so they do have evidence.

A tester then found that a sim worker with no planted stake held the present at round 0. Workers now note their progress, rows or not. And a record from
0.7.0 with no `acks/` at all passed as whole; readings that are on two disks and mostly not in `acks/` are now printed as unchecked.

**Limits.** A record from 0.7.0 has no lists. Its missing estimates show as a breach, and missing traffic only if a stake has none.
Reports give counts and no times, so which rounds were skipped is not checked.

**Tests:** `tests/record/test_gaps.py`, `tests/record/test_clear_ground.py`. **Cost:** a byte for each stake and round in `check`'s
memory, three times over, and one small file for each writer.
