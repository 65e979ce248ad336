# The scoreboard

**The problem.** Between 0.7.0 and 0.8.0 the open share of `frostmark` fell from 0.96 to 0.92, and that of `six-neighbours` from 0.43 to 0.14. Each fix had been tried on the case
that it mended. `hard_ground` could have shown the fall, but it printed one version on a fresh seed, and seeds differ by more than most changes do.

**Design.** The same scenario files run under two frozen copies of `src/`, and their figures stand side by side.

| choice | the other option | why |
| --- | --- | --- |
| The other commit is run, and its results are kept under a digest of source, survey and measuring script | A table of figures in the repository | A table goes stale with the first change that forgets it, and conflicts at every merge. |
| The checkout is copied first | Run it in place | A run takes minutes, and each survey starts a new interpreter. An edit meanwhile would mix two versions in one table. |
| Fixed seeds by default | A fresh seed | Pairs can then be reused. Fresh seeds are for the verdict, not for the search. |
| *Need* beside coverage | Coverage alone | Coverage is 100% in most runs. Need shows a margin shrinking before anything breaks. |
| The tests' hostile cases, with their noise redrawn | Only as they stand | See below. |

**Time.** The default is 30 grounds, two seeds and two versions: 105 CPU minutes. It took 9.4 minutes with 20 jobs on a 32-core machine that was busy with other work.

**What its first run found,** on 0.8.0, with the next seed of each case: `folded-district` and `return-after-surge` break `honest`. The second does so on
[7 seeds of 10](../faults/a-timer-ended-a-slip.md), under a test that had always passed.

**Lookalikes.** `cross-profiles` stands for a survey on which 0.8.0 opens 0.60. It is very sensitive to the spacing:

| rows apart; stakes apart | open share of 0.8.0 |
| --- | --- |
| 45 to 75 m; 20 to 50 m | 0.96 (two seeds) |
| **50 to 77 m; 20 to 55 m** | 0.46, 0.55, 0.86, 0.91 |
| 52 to 80 m; 20 to 58 m | 0.02, 0.16, 0.36, 0.36 |
| 55 to 85 m; 20 to 65 m | 0.03, 0.04, 0.04, 0.48 |

`strain-nets` opens 0.87 and maps in 16 rounds, so it is kinder than the survey that it stands for, which took 292. `large-strain-net` shows that failure. There is no lookalike yet of the Aletsch's plan.
