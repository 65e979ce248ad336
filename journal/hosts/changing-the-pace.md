# `run` resumes, and a cluster's pace still cannot change

Entry: D40

**Problem.** The cold start costs five times a settled round, and one speed-up serves the whole season. At that of the run on 1,000 hosts, a season takes eight days.

**On one machine** the pace can now change: stop `run`, and go on with `--resume` and another `--speedup`. A lone host already knew how to restart on its record and disks. A resumed run does the same, but joins at the step after its last estimate, in place of the wall clock's.
Its stakes restart, so it does not end with the rows of a run that was never stopped, as the sim does. The test is `test_a_run_resumes_where_it_stopped_with_its_readings_and_keys`.

**For a cluster nothing is built.** Two designs were worked through on paper.

| | changes of speed-up in the roster | steps in lockstep |
|---|---|---|
| time | piecewise linear in the wall clock | a host steps once its living neighbours have, and at most some rounds ahead of most machines |
| the fastest pace | needs a controller | follows by itself, with no skipped round |
| what goes wrong | A host that saves a change and dies spreads it when it returns, an hour late, and every clock jumps. So a change must be committed by most machines before it counts, which a set that only grows cannot say. | No reader can tell the survey's time from the wall clock. `status` needs that for `STOPPED`, `readings` for late launches, and users to declare faults. |

Either way, a host that rejoins must hear the others before it chooses its first step. With a stale pace it would run rounds of the future, or take the run for finished. So a changing pace needs [leases](spares-and-leases.md), and must be asked for, since a minority then runs no stakes.
A successor's first step must also come after any that the old machine may have run, which the wall clock alone gives today.

Lockstep looks the better, since the gossip could carry each host's step, and reports could pair steps with Unix times for the readers.
