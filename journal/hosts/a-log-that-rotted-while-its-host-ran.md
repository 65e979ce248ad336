# Damage stalled a running host's log

Entry: new

**Found by** an independent tester (a model), on real hosts. The log was never copied beyond a bad bit, in silence. When every machine had been replaced in turn, an acknowledged submission was gone.

**Cause.** Copies agree byte for byte, so the mirror could neither skip an entry nor send a damaged one. A restart cut the log off at the damage, even at one bit: a second tester lost 38 of 89 readings so, with two hosts. The warnings never reached `host.log`.

**Fix.** An entry's checksum locates a single bad bit, which is mended in place. Wider damage is a *gap*, up to the next sound entry. It is sent as such (`GAP`), so the rest is copied,
and each machine with a gap keeps asking the log's other holders for it (`WANT`). For the first 2 s it does not say that it has the log, so a replaced host is not called whole too soon.
If nobody fills a gap in a host's own logs, it logs again each confirmed reading on its stakes' disks that those logs lack. On disk a gap is only bytes that are no entry, so no format changes.

**What lost.** A filler entry would overwrite sound copies when logs are united. Asking alone leaves two hosts stalled when the only other copy went with its machine.

**Left.** A host reads its logs over and over, at up to 64 kB a second. If the only copy that outlives a machine was damaged since it was last read, the readings of that part go with the machine, and `readings` exits 1.
A gap that is in every copy keeps that exit code, though its readings were logged again: `test_a_gap_whose_readings_were_logged_again_leaves_no_doubt` is expected to fail.

**Tests.** From `test_a_log_that_rots_while_its_host_runs_still_reaches_new_buddies` on in `tests/engines/host/replication/test_replica.py`, and `test_what_a_gap_in_the_only_log_held_is_logged_again_from_the_disks`.
