# A replaced host's stakes came back overfull, and stayed closed

Entry: new

**Found by** an independent tester (a model). After several collections a host was replaced. Its stakes were then 300 to 400% full, took no readings, and 2 of 8 were usable.

**Cause.** The mirror gives back every reading as uncollected, and nothing collected them.

**What lost.** Logging collections, and restoring such readings as collected. The folder that they were collected into is on the lost machine, so they would then be in no `collected/`.

**Fix.** If a stake has gained readings from the mirror and is then half full or more, its host collects from it. Below a half, no interval between collections so far can have added as much, so the next regular one comes in time.

**Test:** `test_a_replaced_host_collects_again...` in `tests/engines/test_processes_hosts.py`. **Cost:** `collected/` can have rows that no operator asked for, and a stake counts its uncollected readings twice for each lot that it is given.
