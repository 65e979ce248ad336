# Patches with the wrong layout

Entry: H14, H17

With no fault, 5 of 160 layouts at random had a district 3 to 260 m off and outside its regions. An independent tester (a model) had found the same across a cliff, and random surveys under heavy loss.

## Tracing

Each stake's patch, baselines, image and mode were compared with the truth in every round. The wrong place came from the images, in about rounds 6 to 12, and the mesh only kept it. There were five kinds.

| kind | first wrong message | mended by |
|---|---|---|
| A part of a patch on the wrong side of a few stakes near a line, where an NLOS path made that side fit; or a sound link blamed in its place | that patch | a search for rival layouts |
| A joint of three or four links that hid a path of 6 to 16 m | the patch across it, whose variances allowed for 1 m | variances that hold a long path |
| Four baselines over one loose joint, counted as four witnesses against a sound receiver | the resection, and that receiver's verdict | one shared variance |
| [Two stakes with one tag](../radio/twin-tags-two-hops-apart.md) | a patch with both | three more bits |
| [A turn set by a few close receivers](beyond-the-anchors.md) | none | a term for the lever |

## Fix

- A patch mirrors up to five parts and restores up to three blamed links, refits each, and weighs the results by their posterior. The best stands, and the others widen or unseat the points that they move.
- A link with under 8% redundancy adds the layout with a path of up to four mean lengths, at 3.5 deviations.
- Loose points count as fewer when two patches are aligned, since they err together.
- Baselines that lie the same way and are unusually loose each get the sideways variance of them all.
- A peer that is heard but not ranged in three tries shows that a missing link says nothing.

| | before | after |
|---|---|---|
| layouts at random that break `honest` (40 to 120 stakes, 80 rounds, sim) | 5 of 160 | 0 of 80 others |
| their open share (not the same layouts) | 0.794 | 0.761 |
| patches with a point over 12 deviations out, from simulated lists | 0.30% | 0.05% |
| stakes with a patch | 94.7% | 97.1% |

`tests/stake/bootstrap/test_patch_rivals.py` has the rate of wrong patches, and `test_awkward_ground.py` a survey of each kind. Ten fresh cliffs and four seeds of the tester's hold too.

## What failed

- The first search spent all five tries on mirrors of the whole patch. A mirror now has to change a distance, and alike ones count once.
- Rivals alone took the failures in 600 layouts from 8 to 5, in a model without the mesh. Hidden paths were the larger part.
- Capping a loose point's variance, so that it is never unseated, left folds of 50 m: peers went on aligning across the joint.
- The long path was counted twice at a GPS stake on three links, and in a strip between two anchors. The first closed 40% of a regular grid, and the second made a ridge's lobes half as long again. Both have allowances of their own, and are excused.
- Excusing every stake on three links let a stake of a thin grid mislead again.

## Cost, and what is left

A patch takes three to four times as long to lay. Thin surveys lose most: six grids 56 to 64 m apart fell from 0.56 to 0.40 of open share over 70 rounds, and from 0.69 to 0.59 usable at the end.

In the model without the mesh, 4 of the 18 layouts that had failed among 1,400 still do. Three are errors of 4 to 8 deviations with no wrong patch, and one is a wrong mirror behind a neck. Their ranges, replayed in the sim, break nothing, so no test shows them.
A contradiction across a seam still undoes a fold only as fast as the mesh relaxes. Flooding a doubt from the seam was not built: the wrong place is published some rounds before the seam exists.

## A patch folded over itself

After a redraw, `six-neighbours` seed 3005 had 48 stakes 130 to 310 m off and outside their wide regions, for up to 11 rounds. All had a baseline through one patch, in which 35 pairs of stakes
lay side by side without a link. Missing links chose between layouts, but nothing asked whether the winner respected them.

A patch in which a quarter of the near pairs have no link is now laid again, on the ranges alone, as one from a field log already was (`bootstrap/silences.py`). It then keeps only its firm part.
Seed 3005 is fully covered, and `test_local_frame.py` has the lists.

Of 6,892 patches in the first 15 rounds of three such surveys, 7 had a part over 20 m off. This catches the two worst, of 146 and 195 m. The other five, of 33 to 80 m, hang loosely on one or two stakes and put few strangers together.
None of them moved a stake out of its region.
