# A faint miss of the mark

Entry: R5

**Problem.** A fix and a mark differ by 0.66 m on each axis, so the gate at 3.7 deviations lets 40% of receivers that are 2.5 m off pass. Those that passed were believed like any other.
I had [argued](../project/regions-that-nothing-can-check.md) that a narrower gate only moves the edge. That overlooked that the edge need only move to where regions hold the rest, and that a check can have three outcomes.

## The design

- A receiver that starts over 2.3 deviations (1.5 m) from its mark has missed *faintly*. It is used, and announces a doubt of 1.1 m on each axis, in the verdict that beacons already carry.
- Its first six fixes try it again, by where its track puts its start. By arithmetic, one sound receiver in 14 begins so and one in 100 stays so, while one that is 2.5 m off escapes once in 20.
- Where two proven anchors have that doubt, a stake widens its region by twice it in quadrature. That is the pooling: the other anchors may share the offset, and have passed by chance. A GPS stake that has the doubt itself adds nothing, which I changed after the runs below, and checked on the test's two seeds.
- The doubt is the same for every faint miss, so no region is computed from a mark. It is kept on disk, and only a better mark ends it later.

## Options

Each survey has 40 stakes and 60 rounds, and six of its eight receivers are off. A cell gives the surveys of 12 that fell under 90% coverage, and the mean open share.

| seeds 101 to 112 | sound | 2 m | 2.5 m |
| --- | --- | --- | --- |
| before | 0; 0.962 | 1; 0.908 | 4; 0.714 |
| a doubt of 1.5 m | 0; 0.961 | 0; 0.891 | 0; 0.699 |
| a doubt of 1.1 m | | | 1; 0.728 |
| **that, and wider regions where two have it** | | | 0; 0.717 |

On seeds 201 to 212, which chose nothing, the last row kept `honest` in all 36 surveys at 2, 2.5 and 3 m, and opened 0.92, 0.72 and 0.41 of them.

A doubt of 1.5 m closed a sound receiver's own stake, at a reach of 5.2 m, which an existing test showed. With 1.1 m alone, the one wrong receiver that had passed took all the weight, and its district's regions stayed at 2.5 m.

Two options were not built. Sending each residual costs a byte in every beacon, and their mean is weak because the worst receivers are refused and never heard. A gate at 1.5 m would leave out one sound receiver in 14 for its first fix, and one in 100 for good.

## Cost

The scoreboard, for this and the other changes of [the same day](a-new-fleet-uses-no-unmarked-receiver.md) together:

| open share, before and after | seed 61 | seed 62 |
| --- | --- | --- |
| `frostmark`, 1,000 stakes | 0.968, 0.968 | not run |
| `demo` | 0.973, 0.974 | 0.974, 0.974 |
| `three-receivers` | 0.828, 0.828 | 0.892, 0.892 |
| `six-neighbours` | **0.182, 0.149** | 0.277, 0.273 |

On thin ground most reaches lie near 5 m, so a little more doubt closes many. I take that to be the cause on seed 61, and did not trace it.

**Tests.** `that_their_marks_barely_show`, on two seeds that broke `honest`, and `a_faint_miss_gives_one_fixed_doubt`.
