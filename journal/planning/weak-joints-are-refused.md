# Weak joints are refused

Entry: R15

[Settled only in part](../checking/a-second-reading-of-the-tests-after-0.10.0.md#rows-that-are-not-wholly-settled): R16

**Problem.** If one obstacle blocks all of a district's few links, their ranges are those of a district that stands further off. A receiver on few links can hide a blocked path in the same way, and moves its district by 5 to 10 m.
No stake can see either. [The floor under regions](../localization/errors-that-nothing-checks.md) did not hold the test's 16 stakes on six links that were each 6 m too long.

**Design.** `provision` refuses a receiver on under four links, and a part without a receiver that under eight links join to the rest. Eight is a judgement, and not a fit: it is more than the six of that test, and fewer than a strip of three rows has to both sides.

- A part counts from ten stakes. On a grid with six neighbours, any one stake and any small corner has under eight links.
- A piece with under two receivers, or under ten stakes, is not judged. The first can turn freely and opens nothing, and the second is a trial on a bench.
- A receiver on few links passes if another is within four hops. My first rule had no such exception, and refused a plain grid of 45 m with receivers at its corners.
  I gave an outlying receiver on two or three links ranges that were 3 or 6 m too long, in 30 surveys. All stayed fully covered, both the 20 with another receiver 200 m away and the 10 with one 460 m away. So the rule for lone receivers rests on earlier reports, which I did not reproduce.
- `run` takes such layouts, so that they can be studied.

| how to find the parts | |
| --- | --- |
| A minimum cut from each stake to the receivers | It returns the stake itself wherever that has under eight links. From balls of ten stakes, it takes thousands of flows. Not built. |
| **A sweep cut** | Chosen. One sparse solve gives the potential of a current from every stake to the receivers, and one pass joins the stakes in its order. It never names a part that is not weak, but it is a heuristic and could miss one. |

| how `plan` passes | |
| --- | --- |
| Give each weak part a receiver | A real outline can have more of them than the crew has receivers. Not built. |
| Cut them from the ice, and lay the grid again | That makes new ones. Not built. |
| **Choose receivers among stakes with four links, and move each weak part's furthest stake to its joint** | Chosen. The joint thickens as the part shrinks. |

I planned the Gorner's and the Aletsch's outlines, scaled to these spacings:

| stakes | spacing | stakes moved |
| --- | --- | --- |
| 300 and 1,500 | 45 m | none, in 4 plans |
| 300 and 1,500 | 60 to 75 m | 1 to 25, in 8 plans |
| 300 | 85 m | 8 in one plan; the other was refused as too widely spaced |
| 20,000 | 64 m | 7, for 4 parts |

On a square with stakes 80 to 90 m apart, 4 of 18 plans were refused.

**What is left.** Under ten stakes can still hang on few links. Crews can plant away from the waypoints, and links can fail.

**Tests.** `tests/field/plan/test_joints.py`.
