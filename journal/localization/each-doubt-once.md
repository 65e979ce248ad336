# Count each doubt once

**Problem.** Thin ground was closed though its stakes were about 1 m off. `six-neighbours` had an open share of 0.18 at a need of 0.39.
Each fix of a rare fault had added a variance, and the variances multiplied.

**How I knew.** I named the terms (`bp/error_budget.py`), and logged them beside the true error. These are medians on `six-neighbours` seeds 1 and 2, in m².

| | claimed | true |
| --- | --- | --- |
| a baseline's length, round 30 | 100, 325 | 2.9, 9.3 |
| the image, round 30 | 32, 37 | 1.6, 2.7 |
| the particles, rounds 24 to 42 | 14, 23 | 0.7, 2.7 |
| the term for the image's variance, from round 73 | 0.8, 1.1 | the whole error was 0.4, 1.0 |

## The design

Aviation gives each satellite two deviations, one for integrity and one for accuracy. A baseline now does likewise, for one more byte.
Its old variance allows for a fault at every joint, and still decides mirrors and judges receivers. So no decision became bolder.
The nominal part seeds the particles, or the share that the anchors' chi-square shows if that is more.

The image and loose ties now widen a region only by what they disagree, beyond chance. A stake's own links predict error well, so their weight rose from 0.6 to 0.9.

| step, in order | `six-neighbours` 1, 2 | what broke `honest` |
| --- | --- | --- |
| as it was | 0.245, 0.106 | `folded-district`, on 2 seeds of 10, with a need of up to 1.62 |
| nominal seeds, without hidden paths, rival layouts and shared joints | 0.286, 0.097 | `folded-district` |
| also without the factor for thinness; terms by disagreement; a milder dilution | 0.534, 0.475 | `folded-district` 3 of 10, `cliff` 1 of 6, `two-long-paths` |
| the old dilution again | 0.492, 0.439 | `folded-district` 2 of 12, `cliff` 1 of 8, `two-long-paths` |

The third row holds several changes. Offline, putting the image's old term back costs 0.19 of it.

## What the slack had hidden

Each got a term at its cause.

- **A turn at the weakest cut.** In `folded-district`, a third of the stakes lie beyond the anchors and behind a narrow place. Their images turn by up to 0.045 rad, with no blocked path at the cut.
  The hops take a patch's points to err apart, but at a cut they err as one hinge. No anchor beyond can show it, and the mesh takes hours to undo it.
  The lever now adds 2.5 times the particles' variance for each unit of leverage. The two worst seeds went from 1.20 and 1.50 to 0.69 and 0.88. Offline, it costs `one-end` about 0.02.
- **Two long paths of five.** A stake of `two-long-paths` was usable and 16 m off for 75 rounds. Its one sound link that disagreed was blamed, and led to a peer with no place, so the present side seemed to need no fault.
  That blame is now charged to the present side. After a redraw that was not enough, so a stake with four other peers or fewer now also holds a move of 12 m while such a blame stands.
- **Old fixes err together.** The miss at ties had covered for dead receivers on turning ice. Without it, 2 of 9 seeds of `turning-ice` broke.
  Older fixes now add up by the sizes of their weights. The need on ten seeds is 0.46 to 0.68, and that ground's open share fell from about 0.85 to 0.60.
- **Lag.** One test of fast shear fell to its limit of 95% coverage. A lag now counts as 1.8 deviations, not 2.

The published point is also moved ahead by the steady lag. On `strong-surge` the late error fell from 2.3 to 1.8 m.

## Result

Seeds 51 to 53 were not used in choosing. The figures include the same day's changes to receivers and to the choice of peers, and the cross profiles gain mostly by those.

| ground | at 14e62e9 | now | target |
| --- | --- | --- | --- |
| `six-neighbours`, open share | 0.02, 0.15, 0.11 | 0.14, 0.53, 0.46 | 0.55, missed |
| `cross-profiles`, open share | 0.85, 0.95, 0.54 | 0.91, 0.95, 0.91 | 0.85 |
| `thin-valleys`, usable in round 120 | 0.12, 0.40, 0.12 | 0.73, 0.68, 0.59 | 0.70, missed |
| `strong-surge`, open share | 0.58, 0.63, 0.65 | 0.58, 0.56, 0.60 | |
| `turning-ice`, open share | 0.79, 0.85, 0.61 | 0.61, 0.66, 0.52 | |

On seeds 21 to 26, `six-neighbours` gave 0.02, 0.41, 0.17, 0.15, 0.43 and 0.49. The three low ones have median errors of 1.8 to 3.5 m, so most of their ground is rightly closed.
In one of them the mesh ends further off than its images. The next gain must come from accuracy.

The eight thin or weakly joined hostile cases had 46 fresh runs, with a need of 0.80 at most and nobody misled.

## Three misses that stay open

- **Radios that turn 3 m short break `recovery`** in `test_unseen_motion.py`. The median error ends at 0.62 m, against 0.39 in the twin. It ended at 0.63 before these changes too, and passed on its first rounds after the fault.
  The GPS stake's radio alone gives about 0.5 m, and so do the seven others alone. Two of those take the fault for a move. I tried no fix.
- **A receiver on one link, among four,** now closes the ground near it. Nothing checks its fix across that link, and since 9991301 that doubt is held. All stakes stay covered.
- **A pile on fast ice reopens late after a wipe.** All 13 stakes are open in 17 rounds. Then rival accounts of two blocked links close 5 to 8 of them for ten more, with errors under 1.5 m.

Each test keeps its other assertions, and the one that fails is marked.

## What failed

- **Carrying the worst fault of the weakest cut.** I sent the largest single fault on the best road, with its lever, and held it once in the region. It cost `six-neighbours` 0.09 to 0.28 and mended nothing:
  in the runs that broke, it was under 0.9 m. The faults that do harm are those that no patch suspects. I took it out.
- **The faults in a stake's own patch, as a term.** The misled stake had 1.1 m², and so had about a quarter of the sound ones.
- **Blending the point with the image everywhere.** No gain in open share or in need.
- I expected nominal seeds alone to do most of it. They did almost nothing until the image's term went too.
