# The mesh as a witness to a fix

**The problem.** Sound surveys with three receivers were closed: `three-receivers` opened 0.003 (median of six seeds), at a true error of about 1 m. Each receiver allowed for an error that its baselines could not rule out, which came to 4 to 16 m.
A central solve places one of three receivers from the other two to 1.0 to 2.6 m in most layouts. So the evidence was in the links, and the baselines lost it.

## The design

The anchors' tie points are a figure of the receivers that rests on every link. Their particles give its covariance, with the part that the mesh keeps from the fixes that it started from.
`raim.left_by_mesh_m2` puts that figure through the same protection level as the baselines', and a receiver takes the smaller doubt. The mesh has no say:

- against a jump, or baselines that make the fix 10% likely to be wrong;
- where the ice may move 2.5 cm in a round, since the mesh then leans on the fixes;
- faster than it can relax, at a time constant of 5 rounds for each hop between anchors;
- below 1.4 m among three.

"Worst" surveys have 130 stakes, and one receiver 4 to 8 m off in the direction that a central solve checks least.

| form | open share of `three-receivers`, seed 2 | misses |
| --- | --- | --- |
| baselines alone | 0.10 | 0 of 18 worst |
| no allowance at all | 0.88 | seed 3036 of the subtle errors: 62% coverage |
| the mesh's test | 0.72 | 1 of 24 worst: 85% |
| and at least 1 m | 0.66 | 1 of 15: 78% in rounds 26 to 46, until the mesh showed the error |
| and time to relax | 0.52 | 1 of 20 fresh: 75%, for good |

That last error is 5.2 m, and misleads no stake. A central solve of every range finds that receiver sound by 15 to 1. I raised the floor to 1.4 m, which holds it. Some error will pass any floor that leaves ground open.

With that, none of 20 further fresh worst surveys missed. On six fresh seeds `three-receivers` opens 0.34, and 0.65 of its stakes are usable after two hours.

**The target of 0.70 is at the limit.** Let a central solve hold three deviations of each receiver's unseen error beside 1.5 of its own. Over twelve layouts it leaves a median of 0.67 usable, before any cold start; at two deviations, 0.95. Two of the twelve have their receivers in line, and open nothing.

## Four receivers were not safe

The same worst errors among four broke `honest` in 6 of 48 surveys, down to 63% coverage. `BARE_SHARE` now applies to four as well, which the mesh makes affordable: 1 of 36 then missed, and with time to relax, none of 20 fresh ones.
Sound surveys of four open 0.68 of their first 70 rounds for 0.77, and end as usable. `cross-profiles` opens 0.885 of 200 rounds for 0.891.

On fast ice the mesh has no say, so the cost stays. In round 15 of `ranges-end`, 0.30 of the stakes are usable, where 0.88 were, and 0.98 are without `BARE_SHARE`.
An independent tester (a model) traced that. That one assertion of its test is a strict expected failure.

**`four-corners` fell from 0.30 to 0.14, and its target of 0.90 is not safe this way.** Three of its receivers hang on two or three links, and the patches mirror one of them by 9.6 m. With one corner 4 to 8 m off across the survey:

| allowance | open share when sound | runs under 90%, of 16 |
| --- | --- | --- |
| none | 0.57 | 4, down to 53% |
| as before | 0.30 | 2, at 83% |
| now | 0.14 | 0 |

Without any allowance and without a strip's bend it opens 0.79. A survey of that shape whose corners have more links opens 0.87 of its first hour with or without the allowance, and ends wholly usable. The next thing to try is to let a fix choose the side of a stake on two links.

## What failed

| idea | result |
| --- | --- |
| Test against nominal baselines, so that a wrong receiver and a blocked link are not counted together | Sound surveys of four +0.08. But 3036 fell to 73%, and three of seven hard cases among four missed. |
| Cap the doubt at 4 m or 6 m | An error of 22 m was at 83% and 88% coverage. |
| Drop doubts under about 1.5 m | `four-corners` +0.1. With the cap, a 5 m error was at 85%. |
| Let the mesh raise a doubt too | It mended one of the two misses among four, and came too late for the other. |
| Leave a stake's own weak tie out of the doubt | `four-corners` +0.03. |
| On `random-receivers` seed 1 (0.46), hold tie points back until the fix that sets the turn is checked | 0.34. With `UNCHECKED_RAD` at 0.012 it is 0.51, at 0 it is 0.54, and without any doubt about unchecked fixes 0.63. Seed 3 gains 0.015 from that. So those doubts alone do not keep this ground from 0.75. Six fresh seeds open 0.60, and end only 0.72 usable. |
| In the test of a receiver that dies before a surge, leave the dead one out of the unseen turn | Its least open share went from 0.83 to 0.78. The allowance for lag is the largest term. When that was smaller, the run had 0.896, and one that never had that receiver had as little. |

So a receiver's fault is still carried as a variance, and no rule was deleted. `a-receivers-doubt-as-a-bound.md` has the attempts to carry it apart.

## More misses that redraws showed

- Of four GPS stakes with faulty radios, only two had seen their jump, and the rule for a common fault wanted half: 73% coverage after a restart. Two now suffice, and none of 30 runs missed.
- A receiver that jumped passed for a moved group, so stakes gave up their hand, and the two receivers that were left could not find it again. Among three, a leap with no restart now keeps the hand.
- A restarted stake kept a side that few links had left open for 40 rounds, at a reach of 30 m on eight links. It now forgets it once it has over six, and two more than it had then.
- A peer seemed to have lost links, when the list under its tag was that of its twin.

**Tests.** `test_raim.py` and `test_receivers_that_are_believed.py`, in `tests/stake/gnss`.
