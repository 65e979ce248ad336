# A new hole was taken for ice

Entry: W44, W46

**Found by** an independent tester (a model). After a group was replanted, a crevasse of 1.8 m read 0 m and then 3.9 m. Three stakes that were replaced in holes 2 m away were listed as a crevasse of 2.2 m.

**Cause.** A link had one history, and every change in it was the ice's. A step of 25 m on a tenth of the links beside a crevasse swamped its measure. And a group's rim was joined to the crevasse that it crossed, so that the rim's width replaced the crevasse's.

## Options

| option | why not |
| --- | --- |
| cut a stake's links at each restart or new disk | a gap that opens while both banks are off would be lost, and a stake that is moved while running shows neither |
| cut them at each `moved` alarm | the banks of a real gap raise it too, and most 2 m moves raise none (13 alarms for 36 replaced stakes) |
| take each step off the later readings | the step's own error then stays in the slope: 2.1 of the noise over the span, against 0.55 for 40 readings |
| solve for every stake's shift at once | a crew takes days, and each link is read at its own times, so there is no one moment to solve for |
| **fit each stake's leaps as its own move and as a gap, and cut where the move wins** | |

Listing is not what keeps a crew safe: every confirmed step bars its ground, listed or not. So a wrong cut costs a line in the list, and no more.

## As built

- `leaps.py` takes each link's trend off its change between two readings, so that a 2 m move shows in daily means on shearing ice.
- `holes.py` compares the two accounts. At the edge they tie; there the stake is in a new hole unless it is one of three in a row that moved alike.
- A group whose links grow on one side and shrink on the other is a block. A slab that slid and a group that was replanted give the same readings, and the emulator makes both with one fault. So its gap is `suspected`, with an interval from 0 to the whole move.
- Rates are searched since each link's last cut, and again up to its first new one.
- `parts.py` counts each hole as a stake of its own, and each part of a history as a link. The measure in legs, which already bridged links that shear replaces, adds the parts up.
- The test against rough flow has one more kernel, in which each stake moves by itself. It takes up the holes that are too near to be found.

## What it gained

`python -m benchmarks.new_holes --seed 101 --seeds 10`: 40 answers for each visit, half of them from daily means. "False" is a line with an interval above 0 on sound ice.

| moved | false, 0.8.0 | now | intervals that hold, 0.8.0 | now | their width, 0.8.0 | now |
| --- | --- | --- | --- | --- | --- | --- |
| a tenth by 2 m | 8 | 0 | 33 | 40 | 1.39 m | 0.53 m |
| a third by 1 m | 1 | 1 | 40 | 38 | 1.37 m | 0.63 m |
| all by 2 m | 0 | 0 | 34 | 38 | 3.71 m | 2.04 m |
| a tenth by 8 m | 2 | 1 | 27 | 39 | 3.17 m | 0.53 m |
| a group by 3 m | 25 | 1 | 39 | 40 | 1.43 m | 0.58 m |
| a group by 25 m | 23 | 1 | 38 | 40 | 2.45 m | 0.68 m |
| a group by 25 m, carried | 23 | 1 | 38 | 40 | 2.12 m | 0.68 m |
| all alike by 40 m | 0 | 0 | 40 | 40 | 0.90 m | 0.75 m |
| no visit | 0 | 0 | 40 | 40 | 0.53 m | 0.53 m |

The crack was barred in every answer of both. On four squares of the Aletsch's flow, over 30 days, both found all four added crevasses; 0.8.0 listed one false line, and this none.

Slow crevasses are found as before (`benchmarks.field crevasses --seed 100`): 20, 17 and 4 of 20 at 600, 300 and 150 m, against 20, 17 and 3.
In the tester's season the crevasse now reads 1.53, 1.68, 1.76, 1.79 and 1.74 m, each give or take 0.3 m, where the truth is 1.56, 1.68, and then 1.8.

## Wrong guesses, and each part's own gain

| first version | what showed | change |
| --- | --- | --- |
| a block is where like steps lie next to like | a round group scored 0.3 where 0.5 was asked, since its sides are mixed, and was listed as a sure gap | Hotelling's test on the places of the two kinds |
| a new radio is an equal change of most links | a row between two gaps fits that to 81%, and both gaps went unlisted | every link must leap |
| cut between two readings | a daily mean lay partway through the move, and the rest was listed | the means on both sides are cut off too |
| holes alone | a third of the stakes moved by 1 m gave 7 false answers of 24 | with the new kernel, 1 |
| stakes that come later join the banks anywhere | a crevasse of 2 m read 0.12 m, as it ran on past the line under them | only abreast of the line |
| a replanted stake's bank follows from the drawn line | 1.74 m (to 2.06) for 2.3: the line is 10 m off and bent | shifted lines are weighed, and near stakes swapped: 2.04 m (to 2.39) |
| lines carry the opening over the day or two of a move | four such legs were 2 to 3 standard errors off, by 0.09 to 0.24 m | each unread day adds 0.1 m of error |
| cut only the links that stepped by 5 m | long links across a line that only slipped grew by less, and were listed as 6 m | every link of the event is cut |

**Slip as width.** Across traverses of two to four rows, 9 of 127 intervals missed a gap that also slipped: so few links do not show which way its line runs. Each interval now allows for the line's angle, and 4 miss.

**Small gaps.** A slab of one row is now a block, and six steps of under 5 m list a gap that no rates show, as along a traverse of two rows.

**Still open.** A group that is moved outwards at the survey's edge shortens no link, and has exactly the readings of a bank that broke away. It is listed as one. Holes under about 1 m apart are not always found.

**Tests.** `tests/field/crevasses/test_new_holes.py`, and the last of `test_sudden_gaps.py`.
