# Thin ground is closed by its error

**Problem.** `six-neighbours` opened about 0.4 against a target of 0.50, and `random-receivers` 0.52 against 0.75. I expected the named causes to show a finding that closes sound ground, and that a tighter model could replace.
They did not, and nothing here changed the stake.

**One of the two was no miss.** That 0.52 was of the first 40 rounds of one seed. Over its whole 90 rounds, `random-receivers` opens 0.80, 0.93 and 0.90 on seeds 1 to 3, with needs of at most 0.72.
`six-neighbours` opens 0.51, 0.37 and 0.32, so it still misses. Its third seed was run before [the deletions](which-guards-protect-something.md), and the other five runs after.

## Where the ground goes

I logged each stake's findings beside its true error. This is `six-neighbours`, seed 3, which opens 0.32 with a need of 0.47.

| round | 5 | 10 | 20 | 30 | 40 | 60 | 90 | 120 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| usable | 0.01 | 0.02 | 0.02 | 0.03 | 0.05 | 0.20 | 0.69 | 0.74 |
| median error of the mesh (m) | 3.4 | 3.5 | 2.8 | 2.2 | 1.8 | 1.7 | 1.0 | 0.9 |
| the same of the anchors' image | 3.5 | 3.2 | 2.9 | 2.6 | 2.5 | 2.5 | 2.1 | 1.9 |
| the particles' variance (m²) | 8.5 | 5.6 | 3.8 | 2.8 | 2.1 | 1.3 | 0.7 | 0.6 |

For the first hour the stakes really are metres off, and the particles say about as much. The mesh needs about 100 steps, and bytes allow only 0.5 to 0.8 a round.
On a smaller survey of that kind, a stake has 100 bytes a round in that hour, and a step's frame costs 72.

Redrawing the logged regions without one term at a time gives these open shares. That leaves out what a width does to the peers.

| without | `six-neighbours` 3 | 800 stakes with four random receivers |
| --- | --- | --- |
| nothing | 0.321 | 0.721 |
| `lever` | 0.321 | **0.841** |
| `image` | 0.385 | 0.724 |
| `anchors` | 0.384 | 0.726 |
| `own_links` | 0.355 | 0.725 |
| any other | at most 0.328 | at most 0.723 |

`image` and `anchors` hold the few runs in a hundred [that need all their slack](what-a-region-must-hold.md). Showing that a smaller term is as safe would take hundreds of runs, so I left them.

## The lever is needed, and no sign says where

Most of `lever` is the swing at a weak cut. A wide sheet has no such cut, so I looked for a sign that tells the two apart.

| the swing | random receivers, seed 2: open share | `folded-district`, seeds 5 and 8: need |
| --- | --- | --- |
| **as it is** | 0.580 | 0.86, 0.97 |
| none | 0.639 | 1.33, 1.77 |
| at most the part of the image's variance that allows for faults | 0.605 | 1.11, 1.38 |
| in full only if the tightest baseline is as loose as 10⁻⁵ | 0.593 | 0.94, 1.02 |
| the same from 2.5 × 10⁻⁵ | 0.609 | 1.02, 1.08 |

Every gain breaks `honest` on seed 8. Behind the cut, stakes that are 7 m off have baselines as tight as a sheet's. The sign must come from the cut itself, such as the fewest parents on the road, and a baseline has no field for it.

## Faster settling failed too

These are 300 stakes with six neighbours and four receivers, for an hour.

| change | open share, seed 1 | seed 2 |
| --- | --- | --- |
| none | 0.031 | 0.085 |
| 1.7 times as much of a step carried | | 0.047 |
| 0.4 times the drag; twice the drag | | 0.073; 0.075 |
| four times larger steps gather momentum | | 0.060 |
| a wide mode is drawn to its newer images for 25 rounds | 0.017 | 0.076 |
| no repeats while the mesh is young | 0.033 | 0.095 |
| a relayed range list is sent twice, not four times | 0.041 | 0.096 |
| that, and fewer tie points in the sprint | 0.037 | 0.085 |

**A wrong guess that I nearly kept.** Sending relayed lists twice also took seed 3 above from 0.320 to 0.356, so it had won three times of three. On eight further grounds it lost five times, and by 0.17 on one with 40% loss.

The draw to newer images took the need of `folded-district` 5 from 0.86 to 0.63, and left seed 8 at 0.97. The sprint's first image is a draft, and the mesh keeps its error for an hour. So that may be worth trying again for safety, though it opens nothing.

## A storm's rim

One full `frostmark` had kept `recovery` by only 2 cm, with [0.1 m more error along the rim](../faults/no-sprint-after-a-storm.md). A second one, at `750ae30b` on seed 821848, shows no such scar.

| median error (m) in round; the storm ends in 360 | 119 | 359 | 370 | 380 | 400 | 415 | 479 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| within 100 m outside the rim | 0.55 | 0.66 | 0.67 | 0.68 | 0.56 | 0.51 | 0.46 |
| within 100 m inside | 0.56 | 1.47 | 0.93 | 0.58 | 0.49 | 0.47 | 0.46 |
| over 600 m inside | 0.45 | 1.90 | **2.80** | 0.79 | 0.54 | 0.46 | 0.45 |
| all of the storm | 0.48 | 1.77 | 2.09 | 0.71 | 0.50 | 0.45 | 0.46 |

It holds by about 12 cm, so I did not unsettle the rim. The two runs differ in both seed and code, so this does not show that the scar is mended.
Deep inside, the error goes on rising for ten rounds after the storm, and reopening takes 12. I did not trace that.
