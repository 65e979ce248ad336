# The jam after a gap

Entry: new

**Found by** `test_no_map_of_real_stakes`, now an expected failure. It is open. No gap was shown as clear.

**How it shows.** On seeds 1 to 7 of `benchmarks.gaps` (`hours`, 450 rounds), the office ends with 0 to 5,000 m² of clear ground, where the central map has 24,000 to 73,000.
Each story has a handheld beside its gateway. None was run without it.

**Two causes,** on seed 1. Four hours after the gap, 29 kB are queued, and 1.3 kB arrive in an hour.

1. The gateway cannot pay for its answers: its allowance averages 31 bytes of 420. Its neighbours repeat themselves and take detours. Stakes send 7.6 kB of urgent parcels an hour, and 1.1 kB arrive.
   No receipt leaves the gateway from round 300 on, and unanswered news is posted again after 150 rounds.
2. With that mended, the urgent parcels drain, but the rest do not. The gateway's neighbours hold up to 1.6 kB each, and hardly send.
   By the code, such a frame needs half a bucket, while the handheld's map may spend all above 0.3 of one. Those that were looked at averaged 150 to 220 bytes of 600. No experiment has confirmed this cause.

**Tried,** one run each. The figures are the office's clear ground at the end, and the central map's, in 1,000 m². Each row adds to the one above.

| change | seed 1 | seed 3 | seed 5 |
| --- | --- | --- | --- |
| none | 0 of 37 | 0 of 59 | 4 of 54 |
| renewals ahead of news that is not urgent; a gap's other readings as bulk | 2 of 36 | | |
| three times the allowance at a gateway; newest answers first | 24 of 38 | 0 of 60 | 14 of 54 |
| receipts within that allowance; slower repeats from a full queue | 3 of 37 | 3 of 43 | 0 of 57 |

All three meet the test's assertion, which asks only for some clear ground at one look. None ends the jam: 25 kB or more stay queued on seed 1. None was kept.

**Not tried.** Lend a relay with a full queue bytes ahead of the map, as `BUSY_RATE` does in a busy mesh, together with the larger allowance.
