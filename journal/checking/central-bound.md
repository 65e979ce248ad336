# The central bound: exact marginals, shared errors and proven mirrors

## The problem

Error and reach are judged as ratios to a central solve, so a loose bound flatters every result. The bound also has to fit
inside `icestake check`, which has a minute for 20,000 stakes.

## Marginals

| way | 20,000 stakes | note |
| --- | --- | --- |
| GTSAM, one marginal at a time | 90-94 s | over the whole minute |
| sampling the posterior | not built | the larger eigenvalue of a sampled covariance is biased upward, which would flatter the ratio |
| Takahashi's selected inverse | 5.5-7.3 s with the solve | exact; chosen, and tested against a dense inverse |

The solve factorises twice. Its other steps use the first factors to precondition conjugate gradients. Allowing 40 steps in
place of 12 moved `frostmark`'s median error from 0.566 m to 0.569 m.

## The shared offset and scale

They look negligible: 5 cm, and 5 parts in 10,000. But they stretch every link the same way, so they add up between GPS
stakes. On seed 103, where they come to 8 cm a link, GTSAM without them is 1.29 m off and covers 29%. The bound, with them as
two more unknowns, is 0.54 m off and covers 89%. So it estimates them, although that makes the ratio harder to meet.

Its exact 95% regions covered 88% to 96% on six fresh layouts with clusters, and 85% on `frostmark`. Neighbours share most of
their error, so one layout is only a few dozen independent draws.

## Which stakes are mirror-ambiguous

Growing a rigid body by trilateration was the first idea. It proves that a stake is unique, but where it stalls it proves
nothing, and leaving out all that it missed would drop the hardest stakes from the bound. The test that was built goes the
other way: it leaves a stake out only when it has found the line to reflect it in. With no tolerance it matches a search of
every pair of cut stakes on small random graphs.

| layout | left out |
| --- | --- |
| `frostmark` | the ridge's 298 stakes without GPS, and no other |
| `ridge`, before its late GPS stakes | 298 of the ridge and 299 of the spur's 300; none of the neck or the glacier |
| 5,000 stakes with 8, 6, 4 and 3 neighbours | 1, 45, 732 and 3,392 |
