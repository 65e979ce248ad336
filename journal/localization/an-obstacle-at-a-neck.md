# An obstacle at a neck, and loose places near a move

Entry: W7

This finishes [the earlier work](../faults/what-a-replanted-pair-left-behind.md) on parts that hang on few links. In both cases a region claimed a place that nothing checked.

## The spur

**Cause.** I printed every stake's hinge in the runs that missed. Most stakes had seen the misfit, and had loosened their hinges to 0.1 to 0.4 rad. But poses are averaged by their firmness,
so a stake that had not solved the hinge prevailed, at 0.03 rad.

I then blocked other sides too. With the obstacle on the glacier's side of the neck, 6 of 10 runs missed, by up to five times the lobe, and the hinges fitted well.
There the patches take the excess for a turn, and blame the few links that disagree before any hinge sees them.

| sign | sound runs (21) | runs that missed (18) | used |
| --- | --- | --- | --- |
| the hinge's variance factor | at most 2.0 | 12 to 32 in three, and at most 1.6 on the glacier's side | over 3 |
| two peers' patches disagree, in deviations | at most 2.6 | 1.2 to 21 | no |
| a range shorter than a patch has it, in deviations | at most 2.6 | 1.5 to 14 | no |
| links that one patch blames | at most 3 | 1 to 6 | no |

The last sign becomes a good one if a link counts when either end blames it. The stake whose sound links all misfit often has no patch, and its peers name it.

**Fix** (`bootstrap/obstacle.py`).

1. A stake at the neck warns its peers if its hinge is strained, or if some stake has more blamed links than chance gives, which is four by default.
2. Two warnings free the pose, and close the stakes that hear them. A stake with a freed pose publishes only the disc that its road allows. One would not do: on `ridge-small`, which has no obstacle, one stake's factor reaches 16.
3. A stake with any freed parent is freed. Otherwise the old, firm pose goes on circling in the spur.
4. An excess of 3 to 5 m often leaves no sign: at 4 m, one run had two blamed links, as sound runs have, and turned by 0.1 rad. So every image from a pose allows a further 0.025 rad and 2 m.

| design | forced runs with a far stake outside its lobes | tight lobes on `ridge-small` |
| --- | --- | --- |
| as it was | 18 of 58 | 85% |
| warnings alone | 2 of the same 58 | 85% |
| and a floor of 0.03 rad | 1 of 40 others, all of 3 to 6 m | 70% |
| 0.025 rad in quadrature instead | 1 of 60 others, of 3 to 18 m | 58% |
| **and discs for freed poses** | 0 of 60 fresh ones, of 3 to 25 m, in rounds 11 to 30 | not measured again |

Until the last row, a freed pose gave lobes of 0.2 rad and 10 m, and one spur turned by a whole radian. The 58 include three runs that were known to miss. Adding the allowance to the pose on air hid the hinge's later readings from the rule for resending, so it is added where the images are made. The 58% was measured before that change.

**Cost.** A spur with two images was never usable, but its lobes are now half as long again. The ridge's targets for tight lobes are an expected failure, with their limits unchanged.

**What remains.** In 4 of the last 60 runs, an obstacle that left no sign put up to three usable stakes at the glacier's end of the neck outside their regions, by a factor of at most 1.4, or about 5 m from the truth.
They are off by about what their links add, like a district whose links are all blocked, and by half of what would mislead.

## The replanted pair

I laid each patch and baseline over the truth, in the runs that missed. There were three causes.

1. **A patch joined a moved stake's old link with its new ones**, and fitted them all. Its images were 40 to 120 m off. The far end of the old link had not yet dropped it.
2. **Baselines from before the move circled** for 35 rounds, among stakes that never heard of a moved group. No link held the modes that they gave.
3. **A stake with two images went on publishing its neighbours' old product**, if that was smaller. It was never refreshed, and the ice carried the stake out of it after 50 rounds. This needs no move.

The third is deleted. The other two could be mended in the lists and the baselines, as four like them were, but each of those fixes had left another.
So for 30 rounds after any sign of a move, a stake publishes a place only if the anchors leave no other and three links hold it. After that it still needs two links.
Until then it gives its own fix, or the disc that its road allows. The signs are a vote, a peer's notice, a listed range that jumps by 4 m, and a link that breaks after a restart.

At first the `moved` alarm saw the disc too, and a stake that was replanted onto two links raised none. The alarm now goes by the region that is withheld.

| design | runs under 90% coverage in some round after the move |
| --- | --- |
| as it was | 5 of 90 |
| the 30 rounds alone | 2 of 78, by the second and third causes |
| **all of it** | 0 of 150 fresh ones, and 0 of 17 with other pairs and directions |

In the 150, no stake missed at all from round 12 on. In 3 of the 17, a single stake did, for 1 to 11 rounds, with a region too wide to be usable. Two of those had seen no sign of the move.

**Cost.** Over three seeds of `six-neighbours`, both changes together take the open share from 0.399 to 0.398. Over two of `thin-valleys` it goes from 0.334 to 0.337. Nobody is misled.

**Tests.** The pair and the spurs in `test_known_misses.py`, and `test_region.py`.
