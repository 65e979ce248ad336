# A stake's process grew past its limit

Entry: new

**Found by** the test of a stake's memory: 4.1 MiB late in a run under Python 3.11, against a limit of 3.9 and 3.77 at 0.7.0. The peak went from 4.3 to 4.7 MiB.

**Cause.** No one change: it was 3.88, 4.03, 4.12 and 4.10 MiB at four commits along the way. A stake's own objects grew by only 10 KiB, to 133. The other 300 KiB are
pages of the heap, most likely inherited ones that its added code writes to.

**Tried.** Rehearsing 120 rounds before the fork, not 24, so that more of that code is packed together: 4.08 MiB either way.

**Open.** The limit stands, and its test is expected to fail. `run` now asks for 5 MiB a stake, not 4.5, so that it still refuses a machine that is too small.

**It grew again.** With page tables, the test's 16 stakes took 4.93 MiB late in a run at 14e62e9, and 5.40 at df3899c, which broke the test of what `run` asks for.
The median's peak, in the first 40 rounds, was 6.0 and 6.4 MiB, so 5 had been too little before. The 0.4 MiB is there from the first rounds on. I did not find which change brought it.

| tried, one run each | late in a run | kept |
| --- | --- | --- |
| rehearsing 130 rounds | 5.24 MiB | no: it slows every start |
| giving pages back every 32 wakes, not 96 | 5.05 MiB, and 6.1 at the peak | no: it costs about a tenth more CPU, and a machine must hold the peak |

`run` now asks for 6.5 MiB. That makes its refusal true, and mends nothing: under Python 3.11, 20,000 processes no longer fit in 128 GB.

**Tests:** the two of `own_bytes` in `tests/engines/test_processes.py`.
