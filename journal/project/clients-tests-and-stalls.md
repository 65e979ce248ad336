# The clients' tests failed when their host stalled

Entry: T20

**Known** from [steady tests](steady-tests.md): they gave a host 2 s to name a cause.

**Cause.** A host without a core for that long says nothing, and the client rightly says "the host does not answer". The tests took that for a wrong cause.
Starvation alone did not show it: 45 tests of processes passed with six workers on one busy core. A `SIGSTOP` does.

**What lost.** Making each call up to three times was less strict than before. Each is made once again, with its old 2 s, and [the client](../hosts/busy-hosts.md) no longer misses a reply that came in time.

**The handheld's test** on two hosts kept to the wall clock, and a stall of a second rightly blanks a handheld. It came to look again after a stall, which was less strict.
Its hosts now wait for each other at every step (`tests/engines/host/lockstep.py`), and its first look is judged again. It passed with a host stopped for 4 s in every 19.

**Test:** `test_a_client_of_a_stalled_host_...` in `tests/engines/test_processes.py`.
