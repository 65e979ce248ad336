# A wiped district took its mirror image

Entry: new

**Found by** the fault campaign, in 1 of 300 fresh seeds: `python -m benchmarks.campaign --seeds 42189`. **Still open.** Commit 85e7417 does the same.

**How it showed.** `honest` breaks on coverage in rounds 103 to 109, with 84% at worst. Up to 25 stakes of one corner are as much as 590 m off, most with a reach of 10 to 55 m, and one is misleading.
It begins in round 96 and is over by 116. Later, six of those stakes raise `moved`, though none was. With the ranging outage left out, coverage is 100%.

**Cause, as far as it is traced.** The corner is wiped while a third of all stakes cannot range. It then hangs on S107, S108 and S120, which were wiped too, and have only the links that came back from other disks.
The patches of S107 and S099 count their lists as complete, and lay S114 45 and 49 m off, which fits a fold over the line from S107 to S113. The baselines that reach the corner fit neither hand.
S113 then takes a pose, with log-odds of 13 for one hand. That places S113 well, and all that lies behind it as in a mirror.

I suspect that a link which could not be ranged is read as two stakes out of range, but have not shown it. I tried no fix: it was found after the figures' commit was fixed, and any fix redraws them.

**Test.** `tests/benchmarks/test_campaign.py::test_a_wiped_district_that_hangs_on_stakes_without_ranges...`, expected to fail.
