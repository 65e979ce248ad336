# A cut after a pause

Entry: stake-6

**Found by** an independent tester (a model). Links that tore while their stakes were paused got no `cut` for 39 to 60 rounds. A storm had the same effect.

**Cause.** A silence was sudden only if its peer had been heard since the stake's last pause or deafness. Any other waited for four heartbeats in place of two, and did not count towards the quick rule for four links.
That guarded against the pause itself being counted as the peer's silence.

**Fix.** `FailureDetector._silent_s` leaves the pause out, and so the guard is gone. A silence is sudden unless the stake had already told of it before it was cut off.

| rounds from the pause's end to the first `cut`, on 18 stakes in the sim | 5 | 15 | 25 | 45 | 100 | no pause |
| --- | --- | --- | --- | --- | --- | --- |
| 0.9.0 | 50 | 40 | 58 | 59 | 58 | 23 |
| now | 23 | 22 | 26 | 26 | 26 | |

**Cost.** Links that are in an outage when a storm ends are asked about 20 rounds sooner. A stake that resumes over 25 rounds after its neighbours is named `cut` meanwhile, as one that pauses alone is.

**Test.** `test_links_that_tear_meanwhile_are_cut_within_30_rounds`.
