# Which guards protect something

**Problem.** About 28 rules could widen or close a region, and about 25 more decided what a stake believes. Each was built for one fault, and later ones were more general.
So some should have become needless. The hope was to delete 1,500 lines of `bootstrap`, `bp` and `publish`. About 440 could go, and giving the rest one shape added 120.

## One shape

A monitor gives *findings*, each with a source, an effect and a size, and `region` applies them to the belief's lobes. Four of the seven surveys of `benchmarks.same_record` were run, and were the same call for call.
With fixed altitudes, which none of those has, a semi-axis is now rounded once and not twice.

The largest finding is the estimate's `cause`, a column of the record, so `status` needs no running stake. A table of changes of cause would have been smaller only where the cause is steady, and on thin ground it is not.
No estimate may know the limit of 5 m, so usable regions have a cause too. A floor counts only if it binds. A carried region takes the reason for carrying it, once it has grown by 0.4 of its largest finding.

**A trap.** The reader takes a record's added columns as one set: all present, or all absent. A third such column made it refuse every record that had the first two, which is all of release 0.10.0's and every office's. The column is optional instead.

**A limit.** The cause is the largest doubt, and not always the one that tips a region past 5 m. On thin ground `weak_joint` is named for most closed stakes, and yet none opens without it: its floor begins at a width that is closed already.

## Method

I put a switch and a counter on each of 47 rules, and ran the 36 cases of `tests/cases` once. All but three rules decided something there, and 31 did so in more than five cases. So counting ruled out very little.
Each likely rule was then switched off on the case that it was built for. A rule went only if another plainly covers its fault, and fresh draws of that fault stayed safe.

One safe run proves little. Most faults came once in 20 to 300 draws, and their seeds have been redrawn since. Such rules are *not shown* below, and stay.
*Need* is the factor on the regions at which the worst round is just 90% covered. Pairs of figures are with the rule and without it.

## Deleted

| rule | lines | built for | what covers that now | without it |
| --- | --- | --- | --- | --- |
| The solved hinge, with its relisting and its sign of an obstacle | 390 | a spur's turn at its neck | Every pose now allows 25 mrad for an unseen obstacle. The solve took the error from 25 to 23. | No stake of 120 spurs is outside its region, with it or without. Of those, 100 had an obstacle of 3 to 18 m. **Their lobes are 22% longer.** On four seeds of `ridge-small` they change by −5 to 13%, and the true side wins as soon. |
| Echoes after a leap | 35 | baselines to a replanted receiver that count to infinity | A leap makes stakes wary, and the hold-down then refuses such roads. | Ten fresh replanted pairs score the same, and the case's ten hold. |
| The wait for a restarted peer's companions | 20 | a corner that is replanted while off | Links that no range has checked since a restart leave the list. | Thirty fresh corners hold. Five of them were paired, and mislead exactly as much. |

Without the hinge, one of the 120 spurs had two stakes 1.4 times outside regions of 55 to 90 m. They heard the warning of an obstacle, had no pose to free, and went by their rings.
Such a stake now withholds its place too, unless its own anchors confirm it. That mend was made on that spur, so the 120 are not all fresh for it. I first tried the misfit of the shared line as a second sign of an obstacle. It never reached the threshold.

## Kept, since a run is less safe without it

| rule | lines | case | without it | its cost in open share there |
| --- | --- | --- | --- | --- |
| `lag` | 270 | `strong-surge` | breaks `honest`: 38% covered | 0.19 |
| `old_fixes` | 30 | `turning-ice` | breaks `honest`: 50% covered | 0.17 |
| `rivals` | 150 | `two-long-paths` | a stake claims 3.6 m and is 17 m off, for 58 rounds | 0.007 |
| `lever` | 35 | `beyond-the-anchors`; `folded-district` | need 0.55, 0.95; and see [thin ground](thin-ground-is-closed-by-its-error.md) | 0.21 |
| `bias` | 15 | `beyond-the-anchors` | need 0.55, 0.68 | 0.02 |
| `detachment` | 60 | `rift` | worst coverage 97.5%, 92.5% | 0 |
| the floor and blend in a span | 45 | `wide-strip` | usable and outside 13 times, and 59 | 0.08 |
| word of long radios | 130 | five cases | two stake-rounds mislead on `very-long-radios`, and three cases lose coverage | −0.02 to 0.32 |
| the hold-down of baselines | 25 | `deep-moved-group`; six moved corners | all seven mislead, in runs that also lacked denials and companions, and none without only those | 0 |
| denials of a link | 30 | `rift` | worst coverage 97.5%, 95%. Pairs and corners hold | 0 |
| baselines from before a silence | 35 | `slip-in-a-partition` | worst coverage 100%, 95% | 0 |

## Kept, since it opens ground

| rule | lines | without it |
| --- | --- | --- |
| a hand's travelling term | 190 | `strip` 0.531, 0.526, and `kinked-strip` 0.134, 0.123. It also keeps a side decided when receivers die, which I did not run. |
| poses behind a neck | 600 | Not run. A spur would have a disc for its two lobes. |
| outposts; the cost of a long road | 190; 20 | Not run. They decided in 6 and 3 cases. |

## Not shown either way

| rule | tried on | result | why it stays |
| --- | --- | --- | --- |
| `bend` | `kinked-strip`, `wide-strip`, the bent traverse | all hold; it costs the first 0.13 | Its fault is a ladder of traverses after five days, which takes an hour to run. **This is the best one to try next.** |
| the floor in a flat band | 80 pairs of rows, and 22 draws of two cases | all hold | Its fault came in 6 runs of 120, and little opens without it. |
| `worst_fault`; `link_faults`; a blamed peer without a place, with a dent at a tie | `two-long-paths` | all hold; they cost 0.024, 0.005 and 0.003 | one draw |
| `weak_joint`; `image` | `weak-joint` | no change | one draw |
| `mixed_links`; `moved_group`; `moved`; `new_place` | three pairs; two groups; `put-back`; `twisted-rows` | no change | They are a few lines each, and cost nothing there. |
| `anchors`; `unchecked_receivers` | `first-fix-mirrors` | need 0.42; and 0.42, 0.49 | one draw |
| `slip`; `unranged` | `unranged-bank` | hardly any change | one draw |
| patches that leave pairs out | `unlogged-pairs` | holds; it costs 0.05 | It also catches a folded patch. |
| a patch's doubt between rival suspects | 20,000 patches | 55 are over 6 deviations out, and 73 | The search for rival layouts does not quite cover it. |

`tilt`, `neck`, `obstacle`, `unexcluded`, `dispute`, `adrift`, the muting of claims and the lead of a tie point were not switched off. Their own entries have runs without them. No rule was tried over a whole campaign or the whole hostile board.

## Afterwards

Eight fresh campaigns (77001 to 77008) kept `honest`, `budget` and `durable`, with needs of at most 0.71. Seed 77006 missed `recovery`, and it and 77007 each had three misleading stake-rounds. I did not trace those, or run them before the deletions.
Seed 77005 broke `widening`, and holds since [a slow timer](../faults/a-last-row-on-fast-ice.md#a-slow-timer) is allowed for.

In that second run it opened 0.76, where the first had 0.94, and the causes showed why at once: 60% of the stakes named `moved`. A radio that read 5.3 m long came right during an outage of ranging, and three of its neighbours each took that one link for a move of their group.
Their warnings, and the doubt of stakes that a partition and a pause had set adrift, kept the ground closed for an hour. Many other changes lay between the two runs, and I did not find whether one of them or a redraw lets it happen. It is a known issue.

## What this means for the stake's size

The guards were less alike than their number suggested. The lines are in the patches, the baselines and the neck, which are features and not guards.
Another thousand would mean giving one up: lobes behind a neck and outposts are about 800 together, and serve only ground that is not usable until a receiver is planted on it.
