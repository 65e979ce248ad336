# Staggered wakes, in eight slots

## Problem

A stake wakes once a round. If all wake together, news moves one hop a round, and a stake may be a dozen hops from the
GPS stakes that it needs. With `collisions = true` they would also all send at once. But if wakes fall anywhere in the
round, any stake may depend on one that woke a moment before on another core, and a parallel simulation either runs one
event at a time or stops being deterministic.

## Options

Cut the round into S slots. A stake has a fixed slot and a fresh offset inside it. What is sent in one slot can be read
from the next, so all the wakes of a slot are independent and workers meet S times a round.

`python -m benchmarks.schedule` floods `frostmark` (seed 1) from its GPS stakes with a 120-byte frame, under the default
loss, delay and jitter:

| slots | rounds until the median stake has heard | 99th percentile |
| --- | --- | --- |
| 1 (lockstep) | 6.66 | 11.92 |
| 2 | 4.49 | 7.92 |
| 4 | 3.37 | 6.09 |
| 8 | 2.88 | 5.08 |
| 16 | 2.67 | 4.91 |
| 32 | 2.63 | 4.74 |

## Choice

Eight slots make news 2.3 times as fast as lockstep. Sixteen gain another 7% and double the fixed cost of stepping,
which already dominates small batches: the engine took 18 µs a stake-round with 2,500 stakes in each step, and 61 µs with 50.
The offset is drawn afresh each round so that two neighbours never collide for ever.

Two things do not fit inside independent slots:

- A frame still on the air when a slot starts may yet be hit by one sent in that slot. With collisions it waits for the
  receiver's next wake. A ranging result is needed within the wake, so it fails with the chance given by the last round's
  air and not by exact overlap.
- Two ends of a link in one slot could both take the same field reading. They take turns by round. Giving each end half
  of the readings would be simpler, but would lose half of them whenever only one end ranges.

## Sharing out the work

Every step waits for the slowest worker. The figures are a round's time over its time with perfect balance, for 32
workers on `frostmark`, seeds 2 and 3. They are computed from a model, in which a wake costs 30 plus the number of
neighbours, and are not timings.

| each worker gets | all stakes busy | the storm's stakes idle |
| --- | --- | --- |
| one region, equal counts | 1.70, 1.68 | 1.94, 2.07 |
| four scattered tiles of each slot, equal counts (commit 3d9c55c) | 1.43, 1.47 | 1.40, 1.80 |
| four scattered tiles of each slot, equal work (commit 060514e) | 1.03, 1.03 | 1.26, 1.28 |
| one region of each slot, equal work | 1.01, 1.01 | 1.31, 1.28 |

The first guess was that scattered tiles would average the dense clusters away. They did not: one tile inside a cluster
outweighs several ordinary ones. Weighting by neighbours fixed that, after which tiles gained next to nothing, so they
were removed. The weights cost 1.13 if a wake's cost turns out not to depend on its neighbours at all.

The 30 was a guess, and too low. Timing each real stake over the first 30 rounds of a 700-stake survey with one cluster
gave 514 µs a wake plus 6.3 µs for each neighbour, so the engine and the benchmark now use 80.

## The slots as built

A stake that is silenced at its wake gets nothing, not even frames that arrived before the silence. The first wake after a
restart or a pause has no frames and no fixes. Ranging a stake that is off, crashed, paused, silenced or cut off fails. A disk
changes at its crash, and a collection's time is rounded down to a slot.

A round has 8 slots. Each stake wakes in a fixed slot, at a fresh offset inside it. A frame is read at the receiver's
first wake that comes after its arrival and in a later slot than its sending, so news can cross several hops in a round.
With `collisions`, a frame must also have left the air before that slot began.
