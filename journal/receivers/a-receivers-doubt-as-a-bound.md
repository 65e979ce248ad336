# Holding a receiver's doubt as a bound gains nothing

An independent tester (a model) looked for a cheaper form of the doubts in `a-receiver-needs-a-witness.md`. None was kept.

## Among three receivers

The idea: keep up to 6 m of each fix's doubt out of the particles, and make a region at least K × doubt × the fix's weight there, for the worst fix, plus 1 to 1.5 deviations.

"Usable" is the last round's share in three sound surveys of 110 stakes that `BARE_SHARE` hurts most. "3036" is the worst round's coverage in that seed of the subtle errors, on two to five redraws.
"Across" is 30 fresh surveys in which one of three is 5 to 12 m off across the line to the others, where it shows least.

| form | usable | 3036 | across: runs that miss |
| --- | --- | --- | --- |
| as a variance, share 0.45 (kept) | 0.49, 0.22, 0.44 | 1.00 | 0 |
| share 0.33 | 0.70, 0.24, 0.55 | 0.95 | not run |
| share 0.25 | 0.86, 0.25, 0.64 | 0.74 | not run |
| share 0 | 0.97, 0.54, 0.94 | 0.69 | 0 |
| bound, K = 2.2, weights of a similarity fit | 0.69, 0.11, 0.43 | not run | not run |
| the same, K = 1.6 | 0.95, 0.43, 0.74 | 0.79 | not run |
| bound, K = 1.9, kriging's weights | 0.87, 0.65, 0.75 | 0.92 | **5** |
| bound, K = 1.9, the larger weight, and the doubt still weighs the fixes | 0.83, 0.22, 0.56 | 0.96 | 0 of those 5 |
| the same, K = 2.3 | 0.60, 0.10, 0.45 | 1.00 | 0 of those 5 |

At equal coverage the bound opens about as much as a smaller share does. The one form that opened far more missed around rounds 14 to 20, probably because the mesh keeps the error of the fix that it was seated on after the weights have left it.
So the cost is in the geometry, and not in multiplying. Baselines that fix a receiver to 4 m hide an error of 6 m, and regions that hold it pass 5 m near that receiver.

A share of 0.33 would be fitted to one seed, with little margin, so I left 0.45. What could help is sharper evidence: test a fix against the settled mesh, and not against baselines.

## A fix that alone sets the turn

Seed 1 of `random-receivers` opens 0.448, against 0.583 in release 0.8.0. Without any doubt about the turn it opens 0.551, and without `UNCHECKED_RAD` alone 0.531.
That doubt lasts only until the fix is checked, by round 10. But the mesh starts from it, and under half of the stakes are usable for 52 rounds, against 24.

Widening the published region by it, and not the particles, gave 0.528. But 2 of 10 strips with a far, wrong receiver then fell under 90% coverage, against none. The mesh was seated on the wrong fix.
The form to try next is to seat the mesh again once that fix has been checked.
