# An obstacle that leaves no sign

Entry: W7

**The problem.** [The earlier fix](an-obstacle-at-a-neck.md) left usable stakes of a neck outside their regions in 4 of 60 forced runs. At the worst size, 4.5 m on the glacier's side, an independent tester (a model) found it in 17 of 30.

**It is no limit of any design, though it is near one.** I solved those four runs centrally, with no link taken for blocked. The neck moves by 2 to 4 m, and its 50 to 78 links then miss by 0.40 to 0.49 m, where a sound run's miss by 0.33.
No link misses by over 1.3 m. So a test would be weak, but a neck has few stakes, and their regions can simply hold the shift.

**Cause.** A stake on the line has a dozen links, and its region counts them all as witnesses. Half lead along the line or into the piece behind it, which follow it anywhere.

| allowance | runs of 60 with a stake outside its region in rounds 11 to 30 | which stakes |
| --- | --- | --- |
| 5 m times the share of its peers that have a pose | 10 | the neck's first, some of them usable |
| 5 m for a stake on the mirror's axis | 8 | mostly the spur's first, none usable |
| and 5 m behind the neck | not run | a spur's far lobes were no longer tight |
| 12 m in quadrature for both | 1 | two usable ones: a GPS stake's pose had another axis, and was the firmest |
| **the same, on the axis of any two poses** | 1 | the spur's tip, not usable, at 1.02 of a 32 m lobe |

Each row has fresh seeds, both sides of the glacier, necks of 4 to 10 stakes and excesses of 3 to 5.5 m, which are the sizes that go unseen. I chose 12 m on the second row's runs.

**Cost.** The stakes of a neck are never usable while the piece behind it needs a pose. In 33 of the 34 runs without a warning, all 16 stakes of the glacier stayed open.
Hardly any usable stake heard of a pose on `three-receivers`, `six-neighbours` or `four-corners` (under 0.0001 of the stake-rounds in each of 20 runs).
But in one of eight further runs of `four-corners`, where a corner got only one baseline, the allowance applied to 0.09 of the stake-rounds.

**What remains** is [X7](../project/limits-of-any-design.md): where no neck shows, links that are all blocked alike give the ranges of a stake that stands elsewhere.

**Test.** `test_an_obstacle_that_leaves_no_sign_leaves_the_stakes_of_the_neck...` in `test_known_misses.py`.
