# Thin ground has several causes

The misses on thin ground were listed under one cause, with one remedy: hold the best layout with any two links of the weakest cut removed. I put the truth beside each stake's links, patch and baselines first.
They have little in common, and that rule was not built. One was [no matter of thin ground](an-image-beyond-its-road.md). Two causes are fixed below. A second attempt took up [the strip](a-spans-bend-has-two-witnesses.md) and [the replanted pair](terms-that-outlived-a-fold.md).

## A blamed link that reads too short

In `thin-dent` a central solve has a cost of 234 from the truth, and 328 from the stakes' places. So the ranges do tell the two apart, and the mesh had stuck. One sound link there was 5 m **shorter** than the mesh had it, and was still ignored, because a patch had blamed it as NLOS.
A blocked path is never short. Such a link now pulls like any other.

| | runs | misleading stake-rounds | usable and outside | outside at the end | open share |
| --- | --- | --- | --- | --- | --- |
| `thin-dent` at 0.8.0, its links with other frames lost | 6 | 118 | 266 | 28 | 0.43 |
| the same with both changes of this entry | 6 | 0 | 9 | 0 | 0.39 |
| the same survey in frame format 8 | 4 | 0 | 11 | 0 | 0.39 |
| with both changes | 4 | 0 | 1 | 0 | 0.37 |
| fresh sparse grids, 12% of paths blocked where the sheet says 5% | 12 | 0 | 130 | 6 | 0.339 |
| with both changes | 12 | 0 | 70 | 1 | 0.336 |
| and a Huber weight on all short links (not kept) | 12 | 0 | 64 | 2 | 0.336 |

The new frame format alone hid the dent, so the first two rows are the evidence for it, and may owe something to a redraw too. The corner is not straightened: about ten stakes a run are still over 5 m off. The strain now shows, and widens them.
On the forced grids the misses halve, and do not end. To find the right links, a patch would have to weigh layouts with four or five blocked paths at once.

## A hand's term that went round in a circle

[The first diagnosis](four-stakes-left-on-a-neck.md) had a long path turn the four stakes of `replanted-pair`. They stood at their mirror image. While stale ranges folded the patches beside the move, a GPS stake got a new frame and took its own term back from its peers.
The term's hops rose from 0 to 6, it changed sign in a folded patch, and it then chose the side for good. An offer of a term must now be nearer to its source than the stake has been, as in loop-free routing.

This is one cause of several. On fresh seeds, coverage after round 30 fell under 90% in 20 of 80 runs before and 7 of 30 after; stakes outside at the end fell from 0.48 a run to 0.20. No stake that missed was usable.
In most of the seven, the moved GPS stake is in doubt by 60 m or more, so no image is compact. The moved stakes then take modes from their peers' word, 80 to 170 m off and 20 to 100 m wide. I tried no fix of that.

## What the three changes cost

Open share without them and with them, as medians of seeds 1 to 3 on the scoreboard. Nobody misled, and no need moved by over 0.01.

| `six-neighbours` | `thin-dent` | `folded-district` | `weak-joint` | `cliff` | `kinked-strip` | `one-radio-long` | `demo` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.101, 0.106 | 0.486, 0.465 | 0.471, 0.471 | 0.366, 0.366 | 0.626, 0.626 | 0.218, 0.217 | 0.936, 0.937 | 0.903, 0.902 |

## A spur behind ten blocked links

The test blocks 10 of the neck's 21 links to the spur, by 8 m each. Least squares on those ranges turns the spur's tip by 21 to 37 m, which is where the stakes put it, and their lobes reach 22 to 33 m.
Two to four links then miss by 2 to 5 m, so it is no limit in the strict sense. With independent paths its odds are 0.05¹⁰. I tried no fix.

## The bend of a strip four stakes wide

In `wide-strip` every long path in the span is rightly blamed. Ordinary errors of about a metre add up to a bend. Of 1,000 central solves of that layout, this draw is the worst in mid-span: 3.7 m, at a deviation of 0.78 m. The next is 2.7 m.
The mesh is worse again: 4.5 m, where a central solve of its own ranges has 2.8 m. I did not find out why. It leaves out four sound links in the span, which patches have blamed.

The strip is as wide as a patch, so [the allowance for a bend](a-traverse-bends.md) is not applied. I tried wider regions on the logged beliefs of 64 strips. *Need* is the factor on the regions at which the worst round is just 90% covered.

| regions | need of this draw | the next two | open share from round 29 |
| --- | --- | --- | --- |
| as they are | 1.19 | 0.79, 0.77 | 0.832 |
| all 10% wider | 1.08 | 0.72, 0.70 | 0.807 |
| the bend's allowance everywhere | 0.91 | 0.66, 0.65 | 0.783 |
| the same, only between anchors in a line | 0.91 | 0.77, 0.69 | 0.798 |
| held once there: the bias and two of the image's deviations | 0.94 | 0.77, 0.63 | 0.810 |

I built the fourth. Run whole, it raised the worst coverage from 86.6% to 90.2%, with 12 to 16 stakes outside for an hour, and six strips fell from 0.70 open to 0.66.
That passes one seed by one stake, at a price on every strip, so I did not keep it. The gap between the mesh and the central solve is the thing to mend.

## A traverse's bend

The allowance had been fitted on one draw. I ran two fresh seeds of `traverses-five-days` on 0.8.0 for their five days, and took the need of the survey and of each group at 36 times. It was at most 0.89 and 0.69.
I then held 300 fresh central solves against one run's regions. Their need had a median of 0.59, and two were over 1: 1.01 and 1.03. Those solves have one reading a link, so they err more than a mean of days; but a mesh can err more than they do.
So the allowance is no fit to one seed, and about one draw in 150 may still miss by a few percent. I changed nothing.

**Tests.** `test_product.py::test_a_link_that_a_patch_has_blamed...`, `test_hand.py::test_a_stake_with_a_new_frame...`, `thin-dent` without its mark, and the marks in `test_known_misses.py`.
