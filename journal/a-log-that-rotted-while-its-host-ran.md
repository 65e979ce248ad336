# A bad bit stalled a running host's log

Entry: new

**Found by** an independent tester (a model), on real hosts. The log was never copied beyond the bit, in silence. When every machine had been replaced in turn, an acknowledged submission was gone.

**Cause.** Copies agree byte for byte, so the mirror can neither skip an entry nor send a damaged one.

**Fix, in part.** An entry's checksum locates a single bad bit, which is now mended in place and logged. Wider damage still stalls the log until its host is restarted, and `host.log` says so.
Fetching the entry from another copy was not tried, for lack of time. A filler entry was rejected: it would overwrite sound copies when logs are united.

**Test.** `test_a_log_that_rots_while_its_host_runs_still_reaches_new_buddies`, whose case of a bad byte is expected to fail.
