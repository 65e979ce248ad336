# A dense net errs as one body, and so does any district

Entry: new

**Found by** the first full `frostmark` after the regions were narrowed (seed 92021, df3899c). It opened 0.935, and broke `honest`: one strain net of 300 was 86.3% covered over the run.
No small ground had shown it, since in a small survey every stake holds a bias of 2.4 deviations, against 1.4 here.

**First account.** The net lay 780 m from its three nearest receivers. It was 1.3 to 2.0 m off as a whole, with only 0.4 m of scatter inside, and its reach was about 2.1 m.
The stakes around it were 0.8 to 1.4 m off, and mostly over 95% covered. The other four nets were about 0.7 m off. So a net adds a shift of its own to its district's, and all its stakes then miss together.
I did not find which of the narrowings took the margin away, nor run that seed on the earlier code.

**First fix.** Crowded stakes alone got the small survey's bias. That mended this seed, and a fresh one held.

## The cause was not gone

The promise is made to any named group of 30, over any run's last 30 rounds. A net is only the one compact group that `frostmark` names.
Plots of six `frostmark-district` runs show a net's shift running on into the ground around it, for 300 to 500 m: the mesh bends between receivers, wherever they are furthest.

So I took every tenth stake of two fresh full runs with its nearest neighbours as a group, and found its need: the factor on regions at which it is just 90% covered.
The bias changes no belief, so the regions for 2.4 were worked out from the recorded ones. Each cell has the 99th percentile and the worst.

| groups of 30 | bias 1.4, but 2.4 in nets | 2.4 everywhere |
| --- | --- | --- |
| seed 93001, the whole run | 0.76, 0.83 | 0.61, 0.68 |
| any 30 rounds of it | 0.77, **just over 1** (2 of 27,300) | 0.63, 0.87 |
| seed 93002, its first 120 rounds | 0.83, 0.99 | 0.73, 0.85 |
| any 30 rounds of those | 0.86, **1.05** (7 of 5,460) | 0.75, 0.91 |

Groups of 300 reached 0.94, and now 0.84. Each full run thus had a district that would have broken `honest`, had it been named.

**Fix.** One bias for every stake. The rules for the box's size and for crowds are gone.

**Cost.** The median reach of a large survey rises from 2.2 to 2.7 m. `thin-valleys` loses 1.5 to 2.5 points of its usable share in round 120, and `six-neighbours` 0 to 3.
The storm would lose about 0.007 of the open share, so [the added bias is slack for motion](../faults/slack-in-a-silence.md#in-a-large-survey), and a silent region ends as it did.

**A ground that shows it.** `frostmark-district` is the full layout's stakes among the eight receivers round one net, with the whole survey's box. It takes 5 CPU minutes for 120 rounds.
Its median error (0.53 to 0.64 m), rounds to map (11 to 14) and its groups' need (up to 0.93 before this fix) are those of the full survey.

**Test.** `test_a_district_of_a_large_survey_holds_the_bias_of_a_small_one`.
