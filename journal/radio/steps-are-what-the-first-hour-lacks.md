# Steps are what the first hour lacks

**Problem.** With `frostmark-field`'s radio, plain ground had a place by round 20, but only 47% of it was usable in round 25, 78% in round 60 and 94% in round 80.

**Cause.** Nearly all of it was closed by `particles`. Among receivers 800 m apart, a first image has a variance of about 1.6 m², and the mesh brings that down to 0.5.
That takes some 30 steps, and a step is a belief that is sent. From round 20 to 60 a stake has 88 bytes a round, of which a frame takes 38 and a belief 44.
It sent a belief in only three or four rounds of ten. The rest went on frames without one, on late repeats, and on 20 bytes a round of tiles for a map that nobody had asked for.

**The limit.** An hour has 8,600 bytes, and the first 20 rounds take 4,500. With beacons and exchanges paid for, the rest buys about 0.75 steps a round.
The first place comes in round 17: lists in round 7, patches in 8, three baselines in 14, and three rounds in which the place must stand.

## Trials

1,000 stakes with five receivers, seed 1, for 50 rounds. Each row adds to the one before. The variance is the mean `particles` of rounds 40 to 49.

| | steps a round, 30 to 39 | variance (m²) | usable in round 40 |
| --- | --- | --- | --- |
| before | | 1.41 | 0.61 |
| with a low bucket, every frame carries the belief and waits for its news | 0.51 | 1.25 | 0.66 |
| and no late repeats | 0.55 | 1.15 | 0.73 |
| and no tiles, and new beacons first | 0.70 | 0.99 | 0.80 |
| and a young stake leans on its sharp peers | 0.70 | 0.74 | 0.88 |

On seed 2, all of it took the usable share in round 45 from 0.36 to 0.79. The table of priorities in `radio/shares.py` now keeps the tiles out.

**Leaning** costs no bytes. A peer that is wider than the stake's third sharpest is heeded less, so precision spreads outwards from the anchors, where it used to diffuse.
The particles follow any weights, so regions stay as honest. Unequal weights can drive a mesh round, so it ends when the stake settles. It was not tried on the default radio.

## What failed

- **Tie points first.** I expected them to be the cause, since four of five receivers sent none after round 15. Their floods halved the steps, and the variance was 1.68.
  Letting any news that had waited 3 or 8 rounds go first lost 0.04 of the open share. It now takes 20. Holding tie points back for the hour gained 0.01 once, and lost up to 0.07 three times.
- **Only full frames:** 1.21 against 1.15.
- **Leaning four times as hard, or on the sharpest peer alone; more momentum; no repeats from the start.** None gained more than a redraw does, which is about 0.03 here.
- **First lists two rounds sooner** brought the first place a round sooner on two seeds, but gained only 0.01 of 26 rounds' open share, and crowds need the wait.
- **Beliefs before everything.** Stakes then never repeated their lists for a restarted neighbour, and a wiped crowd ended with a median error of 62 m. The rule now rests for 20 rounds after a neighbour comes back.

Shorter beliefs were not built. Six bits a particle would save a tenth of a step's cost, and [four raise the settled traffic](../localization/particles-against-gaussians-per-bit.md).

**What is left.** Readings are [said again](../readings/both-ends-neighbours-keep-it.md) from about round 48. That halved the steps for 15 rounds, and closed a tenth of a district for part of them.

**Test.** `test_a_step_goes_before_other_news...` in `tests/stake/radio/test_backbone.py`.
