# A replanted group took its old place back

Entry: new

**Found** while tracing why two seasons with replantings break `honest`. Those two are no fault of the stakes. Coverage counts a stake's last estimate while it is off and being carried, and they break only in those rounds: 76 and 77, and 108 to 110.
But a small copy showed a real fault. After 14 of 35 stakes were set back by 11 m, up to eight published their old places again, 3 to 8 rounds after their restart.

**Cause.** A restarted stake's links carried positions once three were checked, or twice as many as had broken. A group's rim keeps most of its links. With long rounds the budget brings the old baselines back in two rounds, and the vote takes six.

**Fix.** No link of a restarted stake carries a position for six rounds after one breaks, unless that one comes back or its peer's new place explains it.

| links wait after | surveys with over a tenth outside | any outside | usable in the next 23 rounds, seeds 1 to 6 |
| --- | --- | --- | --- |
| no break, as before | 3 of 6 | 5 of 6 | 0.40 |
| two breaks | 0 of 8 | 4 of 8 | 0.38 |
| **one** | 0 of 8 | 0 of 8 | 0.53 |

Those have rounds of six hours. With rounds of a minute nothing changes. With hourly ones, one stake inside the group is still outside its region for one round.

**Cost.** A wild result soon after a restart holds its stake's links back until the next result.

**Test.** `tests/stake/integrity/test_replanted_groups.py`.
