# One log-odds for mirrors

## Problem

Release 0.6.0 had 15 rules that decided a mirror, and they let a wrong side in and kept it. In `first-fix-mirrors` three receivers stand
within 2 m of a line and one first fix is 20 m off: 99 of 108 stakes ended usable, up to 375 m away. A chi-square gap took a fix that fitted
*neither* hand as evidence for the less bad one, and three confident peers then outvoted every correction. The same quorum was the only way
for a decided side to spread, at about a hop a round.

## Design (e352a42)

- **Cap.** Resection weighs each hand with all anchors sound, with each one wrong, then with two, and so on. Blaming one costs
  6 + ln(1 + m²) for a miss of m deviations. The log-odds compares the two hands' sums. An image also holds its hand's likely rivals.
- **Travel.** A GPS stake whose own log-odds is decisive floods it under its tag. A hop changes only the sign, by the map between two frames.
- **Fusion.** Two GPS stakes' terms rest on the same receivers, so adding them would count one triangle three times. The strongest for
  one hand stands against the strongest for the other. Evidence adds up only inside a resection, where its correlations are known.

Not built: any stake as a source, since the largest of 20,000 noisy verdicts is the worst fold; and terms inside the baselines, which
would resend six records of 16 bytes where one of 7 does.

| wrong guess | how it showed | change |
| --- | --- | --- |
| Decide at 11 | Of 8 surveys with three random receivers one never decided (9.9) and two were late: mean open share 0.54, against 0.62 with the old rules | 9. The cap is conservative: it ignores that a baseline's error is long and thin |
| Take a term back when its evidence fades | On paper: a receiver that dies would un-decide the survey | Only contrary evidence does, for a frame's hand never changes |
| Two first baselines give lobes | Coverage 81% in round 5 of `first-fix-mirrors` | The road's disc, for ten rounds. Lobes are never usable, so this costs nothing |
| Every undecided stake has two modes | The Michigan mesh, 6 m across, stayed two-sided at 7.5 to 8.2 | Images within 8 m are one mode, widened by the twin's probability |

Before and after, with only this change (threshold 11, and no anchor off a line yet):

| ground | runs | open share | usable at the end | bytes an hour |
| --- | --- | --- | --- | --- |
| winding strip | 4 | 0.462, 0.469 | 0.905, 0.944 | 6,110, 6,220 |
| six neighbours, 70 rounds | 4 | 0.090, 0.095 | 0.356, 0.347 | 8,460, 8,460 |
| eight neighbours, 40 rounds | 2 | 0.480, 0.480 | 0.842, 0.846 | 9,840, 9,850 |
| traverses, 60 rounds | 2 | 0.240, 0.230 | 0.396, 0.380 | 8,410, 8,420 |
| 1,000 on fast ice, 25 rounds | 3 | 0.483, 0.485 | 0.942, 0.941 | 11,330, 11,390 |

## The 15 old rules

Each rule that remained was switched off alone, at d2e02b3. *Early liar* is `ridge-small` for 16 rounds with a liar beside each axis, 16 to 24
seeds. *Late liar* is the same for 110 rounds, past the planting, with the usual liars: 8 to 16 seeds, with 1025 and 3076, which once broke.

| old rule | now | what was measured |
| --- | --- | --- |
| flips by missing links | stays | It settles a patch, before there is any anchor. [Off](one-error-model.md#a-second-ablation): open share of traverses 0.10 for 0.30, and of sparse surveys 0.62 for 0.69 |
| gap in aligning patches | stays | It relates two frames, and no receiver enters it. Off: no change in 24 runs, as the test for points in a line comes first |
| gap in resection; gap of a pose | the log-odds | above |
| path too short for an image | a capped term | Off, late liar: no change. It is all that a receiver without a baseline can say |
| quorum of three; four rings | the travelling term | above |
| peers against an image | stays, as a check for folds | It no longer picks a hand. Off: six neighbours unchanged, but a stake moved 120 m was back after 45 rounds, not 17 (1 run of 6; another was 6 rounds sooner) |
| mute the lone claim | stays | Off alone: no stake lost an image. But see below |
| no side from one claim off a line | stays | Off with the last: 5 of 16 early liars broke `honest`, and 124 stakes lost an image |
| mute the misplaced peer; the off-axis peer | stay | All three off: no breach in 24 early and 16 late runs; usable at the end 0.992, against 0.994 |
| hearsay limit | stays | Off: no change with liars, at six neighbours, on traverses or behind a single file of stakes. It is the only thing that ends a mode which no anchor supports, and I did not run colliding crowds without it |
| second mode by reflection | stays | Off: no change on the same grounds |
| waiting for another anchor | stays | The cap does not cover a folded baseline. Off in thin sheets: open share 0.194, against 0.203. Off for a new third: worst coverage after the planting 89%, against 94% |

On that evidence I deleted the lone claim, the misplaced peer, the off-axis peer and the reflection. Then `ridge-small` seed 1 with liars put 11 stakes of the spur on
the wrong side for five rounds (78% covered, none usable): the first baseline to the planted receiver had refuted the pose, and left them only their rings. With the four
back, the same run loses none. I did not find out which of them does it. So the log-odds replaces the rules for stakes that have images, and none of those for stakes
that have only rings. Forty clean runs were too few to show that.

Seating a vague image on its peers' rings was also tried (in e352a42). It changed nothing in restarts or at six neighbours, and went.

## Anchors off a line (d2e02b3)

Where a stake's nearest receivers stand in a line, one of its six places goes to the nearest one off it (`gnss/selection.py`).

| neither; only the travelling term; only this; both | runs | rounds to map | open share | usable at the end |
| --- | --- | --- | --- | --- |
| 3,900 stakes, two dead straight tracks 1.8 km apart, 34 rounds | 2 | over 34; 25; 14; 14 | 0.416; 0.574; 0.679; 0.679 | 0.59; 1.00; 1.00; 1.00 |
| winding strip, planted at round 60 | 8 | half never; 81; 76; 76 | 0.453; 0.526; 0.531; 0.532 | 0.827; 0.981; 0.978; 0.980 |

Either alone decides these grounds, and this one is quicker. The term stays because it also reaches a stake whose baseline to the far
receiver is too vague, and keeps a hand decided when receivers die. It is worth 0.012 of the stakes at six neighbours. On eight fresh
strips 97.7% were usable 90 rounds after the planting, and 88.7% in the worst.

With both, and the error model of the same day, on 20,000 stakes and one seed each, every promise held:

| ground | rounds run | rounds to map | 0.6.0 (prototype figures) |
| --- | --- | --- | --- |
| ice cap with four tracks | 36 | 12 | 55 to 63 |
| branching outline with dense nets | 36 | 12 | 23 to 42 |
| `frostmark` | 21 | 10 | 11 to 13 |

The last two rows have no lines of receivers, so their gain is probably the error model's. I did not take them apart.

**Six random receivers in 2,000 stakes** map within 60 rounds in 13 layouts of 24; the target is 19. Mirrors are not the cause: in the
layouts that fail, 94% of stakes or more end with one region under 20 m, and it is too wide. I made no attempt on that.

## A stake's own mirror

In `narrow-mesh-wrong-side` two NLOS links make a stake's reflection in its row of peers fit better than the truth. `bp/flip.py` settles both
places and widens the region to the other unless its log-odds rules it out. It looks no further than 27 m, since missing links decide beyond that.

| 60 seeds, 40 rounds: before, after | runs with a stake usable, uncovered and over 5 m off | `honest` broken | open share |
| --- | --- | --- | --- |
| that case | 3, 0 | 1, 0 | 0.86, 0.64 |
| fresh meshes 4 to 12 m wide, four receivers | 6, 2 (for 1 and 3 stake-rounds) | 2, 1 (two stakes of 16, in round 2) | 0.90, 0.86 |

The first row loses most to its receivers, which stand only 5 m off a line. It was measured before alike images were joined.
Of 60 more meshes, two broke `honest` for one round: two stakes of 19, placed by their first rings in rounds 2 and 3, were 6 to 13 m off and not usable.

Two more faults showed in that case later. The reflection's variance went on air, so peers heeded the stake less than it heeded them, and the mesh was driven 20 m in
120 rounds; it is now left out of the width that is sent, and the mesh moves 5 m. And on seed 19 the unlikely hand's image was too wide to be a mode, so the rings
chose a side. One compact image is now enough to hold both.

## The strip in 200 (2e80d5d)

There were two causes. In 1 of 120 fresh strips of 150, the first baseline came through a fold and was 50 m short for 13 rounds, and coverage
fell to 69%. The fit's heavy-tailed scale had explained the miss away, so my first try, a rival for each baseline, changed nothing.
With two anchors the hypotheses now keep the data sheet's scale, and that strip stays 98% covered. So did the worst of 200 fresh ones.

On `ridge` seed 2000, short NLOS paths kink the strip by 80 mrad near one end, where it hardly changes the distance between the receivers. No test
can see it, so the lobes allow 10 mrad there, fading to nothing a quarter of the way along. Coverage went from 86% to 98%. At 18 mrad it was 100%, but `ridge-small`'s lobes were 2.56 times the central solve's. That allowance has only
this one strip behind it. Widening all lobes by a quarter would do too, but would take the middle beyond 2.5 times the central solve's.

## A baseline that the pose disputes

With liars, `ridge-small` put two stakes of the spur on the wrong side alone, for three and five rounds after the planting. Neither heard the liar. Their first baseline to the
new receiver fitted neither hand of the pose, and its length then chose between the rings' two peaks, wrongly. Such a baseline now drops both peaks or neither
(`Anchors.disputed`), and no stake flips. That is one seed; I did not trace why the baseline was wrong, nor measure the cost on other grounds.

## A crowd's passing second image

On `clusters-small` (seed 3) one stake of the crowd went from five baselines to two for a single round, and so from one image to two. It gave up a mode that 15 links had held
for 80 rounds, and its point jumped 199 m and back. It was covered throughout, but the test of steadiness failed (2.1 of its reach a round, limit 0.1). A held mode in a crowd now goes by its
peers' product for the first four rounds of a second image. Outside crowds peers do not change, and a second image still counts at once.
