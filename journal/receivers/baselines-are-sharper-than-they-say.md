# Baselines are sharper than they say, and three receivers still stay closed

**The problem.** `three-receivers` opens a median of 0.24 on seeds 1 to 12, against a target of 0.70. Where stakes have one place, their error is 0.5 to 1.1 m, and the need is at most 0.40. **Nothing here is in the product.**

## Where the ground goes

| layouts of 12 | open share | cause |
| --- | --- | --- |
| 2 | 0.01 | A receiver has one link or none, so the survey keeps two images. |
| 1 | 0.00 | The baselines to a receiver on two links are 7 to 9 m long. Three cannot outvote it. |
| 3 | 0.00 to 0.20 | The receivers are nearly in line, and the end ones start with doubts of 9 to 20 m. |
| 6 | 0.29 to 0.48 | Doubts of 3 to 9 m fall to about 1.5 m in 90 rounds. The `lever` closes the ground beyond the receivers. |

With no allowance for an unseen error, those last nine are 88 to 98% usable in round 60. So that allowance is nearly all that can be won.

## The measurement

The allowance comes from the baselines' variances. These are true errors over stated deviations, at the 68th percentile, in 20 sound surveys of 130 stakes. Surveys with four receivers are alike.

| road, in radio ranges | up to 3 | 5 | 7 | 9 | 12 |
| --- | --- | --- | --- | --- | --- |
| a baseline's length | 1.05 | 0.89 | 0.67 | 0.42 | 0.29 |
| the angle between two | 0.58 | 0.31 | 0.28 | 0.21 | 0.15 |

A factor on the variance of 1 / (1 + (road / 5.5)²), and at least 0.15, fits the lengths. In round 20 they are about as good as the mesh's in round 60, and no fix has bent them.
I suspect `path_lengths._fuse`, which turns some of each parent's sideways variance into length before it averages them.

## Attempts

Open share is the mean of seeds 2, 4, 7 and 11, which are among the six best layouts. The other columns are the need in three surveys of the tests, each with one receiver 5 to 8 m off. Over 1 breaks `honest`.

| form | open share | seed 3036 | seed 36 | seed 405 |
| --- | --- | --- | --- | --- |
| as it is | 0.38 | 0.73 | 0.94 | 0.65 |
| the larger of the `lever` and the fixes' doubt, and not their sum | 0.43 | 0.78 | not run | 0.69 |
| and that factor, among three or four | not run | **1.32** | **1.07** | 0.71 |
| and a like factor: the geometric mean of the stated variance and a clear road's | 0.61 | not run | not run | not run |
| the first factor among three only, and regions reach two deviations beyond what the baselines show | 0.48 | 0.99 | 0.98 | 0.75 |

I had expected a calibrated test to be free. It is not: the overstated variance stands in for the tail. In seed 3036 a sound baseline is 2.1 m short, which helps to hide the error, and the wrong receiver shows no more misfit than sound ones do.
Holding that takes a doubt of 2.7 m, and ground near a receiver opens only under about 1.5 m. Each form trades need for ground, as [the earlier ones](a-receivers-doubt-as-a-bound.md) did, so I kept none.

Those three surveys were picked from hundreds. In 24 fresh ones with an error of 4 to 10 m in its least visible direction, the present need is at most 0.65.
So the last form may be affordable, but it would take some hundreds of fresh faulty surveys to show. Both ends of a baseline measure it, and sharing those lengths would add evidence. I have not tried that.

## The other small grounds

These are measured at 8da9378b, on four seeds each. I made no attempt on the first two.

| ground | open share | closed by |
| --- | --- | --- |
| `random-receivers` | 0.51 to 0.67 | no place yet, 0.31; the particles, 0 to 0.13; `long_radios` on sound radios, 0.06 and 0.10 in two |
| `six-neighbours` | 0.27 to 0.50 | no place yet, 0.24 to 0.27; the particles, 0.14 to 0.39. At the end, closed stakes have a true variance of 0.8 to 3.0 m², and their particles 1.3 to 2.0 |
| `four-corners` | 0.55 to 0.62 | the fixes' doubts until round 30 to 45, and then a corner on two links. The geometric mean gained nothing there, since its roads are short |
