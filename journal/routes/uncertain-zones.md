# What counts as clear ground

## Problem

At least 99% of unusable stakes must lie outside clear ground, and at least 90% of the ground between usable neighbours
must be clear. The hard case is a lost stake among usable ones. It publishes the whole survey box, so its region says
nothing, and at 45 m spacing its neighbours are still in radio range of each other across the hole.

## Options

4,000 stakes of the built-in valley, 210 of them lost at random, staged estimates. All but the last are a few lines
on top of `benchmarks/staged.py`, and were not kept.

| clear ground | lost stakes outside | ground between neighbours clear |
| --- | --- | --- |
| 20 m discs around usable stakes | 96% | 57% |
| 30 m discs | 60% | 93% |
| triangles of usable neighbours | 13% | 100% |
| triangles less the unusable stakes' regions | 100% | 0% |
| **triangles less the places that fit each lost stake's last ranges** | 100% | 100.0% |

No disc radius meets both figures. Readings do, because they outlive the stake's belief: a stake that was wiped,
restarted or never placed has still been ranged by its neighbours. Trying 360 points on a ring about the nearest one
needs no solver, keeps mirror images, and survives a wild reading by keeping the points with the fewest misfits.

The cost is at a cold-start frontier, where a stake with one or two usable neighbours has candidates inside clear
ground. Candidates next to usable stakes that it never ranged are dropped if it has better ones. Real runs still dip
under 90% while few stakes are usable: 88% in round 6 of `frostmark`, and 78% in round 6 of `frostmark-small`.

## Stakes that were never heard

These have no readings, so only their gap is left. We expected a better gap statistic to find them. On a square grid
with 2% missing, the share of the other ground that must be given up to catch 99%:

| statistic | jitter of 0.2 spacings | jitter of 0.35 |
| --- | --- | --- |
| **radius of the empty circle** | 1.1% | 43% |
| distance to the nearest stake | 4.5% | 56% |
| Gaussian density, 22 m | 0.2% | 50% |
| Gaussian density, 40 m | 3.1% | 47% |

Nothing separates them in an uneven layout, so both targets cannot hold there. Giving up 43% of a glacier for one dead
radio would leave few routes. The rule gives up at most 8% for a few such stakes, and much more only when they seem
scattered. Either way the commands say that there are some.

Two versions of "seem scattered" failed first. Counting every missing stake as scattered left 68% clear when they were
in patches. Counting gaps along the edge too left 88% clear in a real run with one silent patch, since every bay looks
like a gap; inland gaps alone give 94%. Narrow traverses have no inland, and take the safe answer.

## Silent stakes that are still usable

The ground under a silent stake must not be clear, yet the ground between usable neighbours must be. In `frostmark`,
nearly all 4,000 storm stakes are both until round 280. If they vouched for nothing, about a fifth of the ground between
usable neighbours would be uncertain. So their own regions are cut out and the ground between stays clear, and a route says
how many it passes.

## The zones as built

Slope is taken over 20 m, or about 40 m on 80 km² of ice. A vanished stake's zone stands until it is heard again. `route --avoid` reads
GeoJSON, GeoPackage, Shapefile, KML and GPX, and refuses a file with nothing in the survey.

| state | the stake ... |
| --- | --- |
| `usable` | has a reach of at most 5 m |
| `silent` | has had no evidence for 10 rounds, but counts as usable until its reach passes 5 m |
| `ambiguous`, `wide`, `lost` | has separate lobes, a reach over 5 m, or a region kilometres wide |
| `vanished` | stopped running or fell quiet while its neighbours carried on, for 10 rounds (4 if they are long), or has a `lost` alarm. It is never usable. A whole patch that falls quiet is a storm, and only `silent`. |

In staged layouts (`python -m benchmarks.field zones`), at least 99.9% of wide and lost stakes lie outside clear ground,
and over 97% of the ground between usable neighbours is clear. Stakes that were dead from the start are a limit: in an uneven
layout, as few as 24% of their gaps are caught.
