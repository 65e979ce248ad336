# A wrong clock with a lost disk

Entry: H21

**Known** from the design of [survey time](survey-time.md). **Open.**

**The epoch: no fix is possible.** A stake with an empty disk and a clock at zero has, bit for bit, the inputs of a first boot, and
must publish in its first wake, before it has heard anyone. Whatever epoch it gives then, an earlier life gave the same and counted on.
Only an epoch that never changes would not fall.

**The budget: a fix is left to try.** The bucket needs no disk, but for the head start of the survey's first 16 minutes, which goes by the
clock. A clock set back to zero takes it twice, and one set forward on every stake skips its repayment. Without the head start the
budget would hold under any clock. That halves the bytes of the cold start, so it changes every seeded run and the rounds to map.

**Tests**, expected to fail: the last two of `tests/stake/test_clock.py`.
