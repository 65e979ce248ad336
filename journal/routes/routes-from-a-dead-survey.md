# A dead survey still gave routes, and a killed run was "usable now"

Entry: new

**Found by** an independent tester (a model), on real processes.

**How it showed.** Three days after every host was killed, `route` said "28 of 28 stakes usable" and gave a way. `status` said `STOPPED` of hosts, but never of a killed `run`.

**Cause.** The default time was the record's end, however long ago. A run on one machine has no start by the wall clock to compare with.

**Fix.** Where the hosts' clock has left the record behind, the default time is the present, so regions grow and ground closes. Both engines hold a lock on the folder,
and `status` calls an unfinished run stopped if nobody holds it.

Another tester (a model) showed the same where every stake had crashed and the host ran on: the default was the newest estimate's round. It is now the run's newest, as in `status`.

**Test.** `tests/field/test_stale_records.py`, the three tests of stopped runs.

**Cost.** To study an old copy of an unfinished run, give `--at`.

## With long rounds, days passed unnoticed

**Found by** an independent tester (a model). With six-hour rounds, `route` gave a way 1.6 days after the host had died, which `--at` the present refused. `status` said "100.0% usable now".

**Cause.** Any lag of up to ten rounds counted as none, however long a round is.

**Fix.** The default time follows the clock once that is ten minutes past the record, or ten rounds if that is less. `STOPPED` also waits for one round without word, since a small survey may publish no more often.

**Test.** `test_with_long_rounds_the_present_is_the_round_that_the_clock_is_in`.

**Cost.** With long rounds, an overloaded host that is over a round and 2 s late is called stopped.
