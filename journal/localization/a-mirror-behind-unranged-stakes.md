# A wiped district took its mirror image

Entry: new

**Found by** the fault campaign, in 1 of 300 fresh seeds: `python -m benchmarks.campaign --seeds 42189`. Commit 85e7417 does the same.

**How it showed.** `honest` breaks on coverage in rounds 103 to 109, with 84% at worst. Up to 25 stakes of one corner are as much as 590 m off, most with a reach of 10 to 55 m, and one is misleading.
It begins in round 96 and is over by 116. Later, six of those stakes raise `moved`, though none was. With the ranging outage left out, coverage is 100%.

**Cause.** The corner is wiped while a third of all stakes cannot range. It then hangs on S107, S108 and S120, which were wiped too, and have only the links that came back from other disks.
The patches of S107 and S099 count their lists as complete, and lay S114 45 and 49 m off, which fits a fold over the line from S107 to S113. The baselines that reach the corner fit neither hand.
S113 then takes a pose, with log-odds of 13 for one hand. That places S113 well, and all that lies behind it as in a mirror.

A link that could not be ranged was read as two stakes out of range. A range list said that it was partial only once a peer had gone 10 rounds without a range.
In round 80, S114 heard four stakes that it had failed to range up to four times, and still sent a list that denied them. Three patches near by were folded by 50 to 91 m.
They were mended by round 91; I did not trace how their hand lived on until round 96.

**Fix.** A list is partial from the third failed ranging of a peer too. The stake's own patch already went by that count.

| | stake-rounds outside their regions and over 20 m off |
| --- | --- |
| before: this survey, 5 other draws of it, and 12 fresh surveys with a wipe in a ranging outage | 246, 54 and 4 in three of them |
| partial from the second failure, on those 18 | none |
| **from the third**, on those three and three more draws | none |

**Cost.** Chance also fails three rangings. Of six calm surveys, four ran as before, and two opened 0.028 and 0.001 less in their first 30 rounds.

**Test.** `tests/benchmarks/test_campaign.py::test_a_wiped_district_that_hangs_on_stakes_without_ranges...`, and `test_local_frame.py::test_a_list_does_not_deny_a_peer...`.
