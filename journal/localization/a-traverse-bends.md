# A narrow traverse bends out of its regions

Entry: H23, W31

**Found by** an independent tester (a model). On a ladder of traverses three stakes wide, the middle of an 870 m span between two receivers drifted 3.5 m sideways over five calm days.
Its regions reached 2.8 to 3.5 m, and coverage of its group fell to 80%.

**Cause.** Nothing drifts: the mesh slowly arrives where its links say. A central solve of the same links is 3.2 m off sideways there, with a deviation of 1.54 m. So the error is an ordinary one, and the region was too small.

| sideways deviation in mid-span (m) | the ladder | its top traverse alone, six seeds |
| --- | --- | --- |
| a central solve | 1.54 | 1.7 |
| the particles | 0.80 | 1.35 to 1.96 |
| as published | 0.74 | 1.22 to 1.69 |
| the anchors' image, on an average axis | 1.14 | 1.28 to 1.76 |

A span's error is one bend. Sixteen particles measure one error poorly, and the kriging's weights are partly fitted to them. The error model then takes more off, because the links fit well and because it makes ovals rounder.
Both suit a sheet. But links fit a bent strip as well as a straight one.

**Fix.** In a strip, the variance along the particles' major axis is at least the image's along it, up to four times the particles' own (`bp/bend.py`). There the mesh has hardly a link that the baselines have not used.
[More slack](slack-given-back.md) had been tried, and was not enough.

| attempt | reach in mid-span (m) | the group's coverage at the end |
| --- | --- | --- |
| as it was | 2.7 to 3.5 | 80% |
| the image's mean variance, up to twice the particles' | 3.7 to 4.4 | 88%: the bend peaks at 3.9 m, only 250 m from a receiver |
| **the image's variance across the strip, up to four times** | 5.1 to 5.7 | `honest` holds; the whole survey has 99% in its worst round |

**Tests.** `tests/stake/bp/test_bend.py`. The five days are in `test_known_misses.py`, and run with `ICESTAKE_LONG_TESTS` set. A later rerun of that seed holds every promise, with 98.7% coverage in its worst round and an open share of 0.934.

**On fresh seeds.** One fresh run of the five days holds every promise, with 97% coverage in its worst round and an open share of 0.92. So do two of five hours.
A rate needs more, and a run takes about an hour of CPU. But the mesh ends at the central solve. So I drew 10,000 errors of that solve on this ladder, with every blocked path that a test at 2.7 deviations would miss,
and laid them on the last regions of the two short runs. The whole survey never fell under 90%. One of its two groups did in 6 and in 9 draws, or about 1 in 1,300, where the estimate had been 1 in 150.
This takes the regions to narrow no further after five hours. What is left is arithmetic: a span's bend is one error that its stakes share, so any finite region misses at some rate.

**Cost.** The middle of such spans is now closed, and the open share of the ladder is 0.917, against 0.988 with the first attempt. With the first attempt, four drawn strips with nearer receivers had an open share of 0.831, from 0.833.
With the second, half of the strip of `ridge-small` ends usable, where 56% did. Its liars cost 1.6% of the ground near the neck, against a goal of 1%, which is now an expected failure.
