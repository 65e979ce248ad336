# A span's bend has two witnesses

Entry: W48

In `wide-strip`, a district between two receivers is about 4 m off, with regions of 3 m. [The first attempt](thin-ground-has-several-causes.md) found that a central solve of the stakes' own ranges errs far less, and did not find out why.

## Where the gap comes from

I logged each stake's mesh, tie points, weights and image, and replaced one part at a time by its ideal. The figures are the sideways error of the worst stake after an hour.

| estimate | error (m) |
| --- | --- |
| as published | 4.3 |
| the same mesh, with the best linear weights on the anchors | 3.9 |
| a mesh that has converged, with those weights | 3.4 |
| a central solve of the stakes' ranges and their receivers' tracks | 3.3 |
| the same ranges, with the central solve's own draw of fixes | 2.6 |
| the same, without the links that patches have blamed | 2.4 |

- **0.7 m of the gap was an unfair comparison.** The central solve draws fixes of its own, which were luckier. On the stakes' evidence it errs by 3.3 m, at a deviation of under 0.8 m. So a central region of 3.5 deviations would miss this stake too.
- **0.5 m is a mesh that has not converged.** It was seated on first images that were 3.3 to 5 m off. Later images are better, but a mode as narrow as this no longer follows them.
- **0.4 m is the kriging.** It gives the two nearest anchors 0.38 and 0.27, where 0.66 and 0.49 are best: a strip bends more than its variogram allows.
- The sound links that patches blamed, the earlier suspect, have no part in it.

## What I tried

All offline, on the logged beliefs of strips from the sweep's generator, at round 49.

| estimate, on 19 strips | rms error (m) | 90th percentile (m) | the same in `wide-strip` |
| --- | --- | --- | --- |
| the mesh, as published | 0.964 | 1.47 | 3.57 |
| the best of five fixed variograms | 0.954 | 1.45 | 3.38 |
| the image alone | 0.931 | 1.42 | 2.31 |
| the mean of mesh and image | 0.903 | 1.39 | 2.97 |

The weights are worth 1%, so I left them. The surprise is that **in a strip the image is as good as the mesh**, and their errors differ enough for the mean to beat both.
Let s be the step from the mesh towards the image, by their precisions. *Need* is the factor on the regions at which 90% of stakes are just covered.

| region | need in `wide-strip` | in 23 other strips: mean, worst | their usable share |
| --- | --- | --- | --- |
| as it was | 1.25 | 0.412, 0.64 | 0.806 |
| moved by s | 1.04 | 0.399, 0.73 | 0.806 |
| with s sᵀ added to the covariance | 1.01 | 0.401, 0.62 | 0.801 |
| **both** | 0.88 | 0.391, 0.70 | 0.801 |
| moved, with half of s sᵀ | 0.94 | 0.395, 0.72 | 0.804 |

I took both. It widens only where the two disagree, and so costs 0.005, where the first attempt's allowance cost 0.04.
It applies between anchors that lie in a line, and only to what is published, so beliefs on the air are the same. The image is carried to the present at the stake's velocity. I did not try it on sheets.

## Whole runs

The scoreboard, seeds 1 to 3, before and after. It includes [the changes beside a move](terms-that-outlived-a-fold.md).

| | open share | worst need | median error (m) |
| --- | --- | --- | --- |
| `wide-strip` | 0.814, 0.808 | 1.26, 0.88 | 0.59, 0.55 |
| `kinked-strip` | 0.217, 0.217 | 0.82, 0.73 | 1.67, 1.45 |

Those three columns did not change on `six-neighbours`, `thin-dent`, `folded-district`, `demo` or `stakes-moved`.

The miss is too rare to count on fresh seeds, so I forced it. Of 600 fresh draws of this layout I ran the six whose central solves are worst. None broke `honest` either way.
Their needs went from 0.80, 0.88, 0.59, 0.61, 0.65 and 0.50 to 0.71, 0.89, 0.55, 0.46, 0.58 and 0.48.

**What is left.** A bend that mesh and image share is not seen, and a rarer draw will still miss. The five days of [the traverses](a-traverse-bends.md) were not run again, and keep their mark.
I did not weigh the blend on strips of fast or shearing ice, where an image is older than it seems.

**Tests.** `test_known_misses.py::test_the_regions_are_honest[wide-strip]` and `test_bend.py`.
