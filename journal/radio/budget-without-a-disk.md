# A byte budget that needs no disk

## Problem

No stake may pass its budget in any sliding hour, across restarts and lost disks. A stake cannot tell a wiped or
rolled-back disk from a true first boot, so it cannot know what it sent in the last hour.

## Options

A log of sendings on disk would allow the whole budget at any moment, but it is gone exactly when it is needed, and it
costs a sync before every frame. It was not built. That leaves a token bucket, and the question of how full it is at boot.
These are the worst sliding hours of a stake that spends all it may for four hours, against a budget of 9,000:

| bucket at boot | no restarts | a restart every 10 rounds | every 2 rounds |
| --- | --- | --- | --- |
| full | 8,932 | 11,772 | 22,784 |
| empty | 8,538 | 8,114 | 6,410 |

Only the empty one is safe. Its price is its depth, which comes out of every hour: 600 bytes, or 7%, at the defaults.
With six-hour rounds the depth is nearly the whole budget, since one wake is all that any hour holds.

## Front-loading

Cold start is short of bytes, and nothing was sent before the survey began. So the refill can run ahead of the flat rate
early on, provided that it is a function of the clock alone and the lead is repaid within the first hour. An hour that
ends during the lead began before time zero; any later hour starts with at least the lead that it ends with. A fixed
clock error only shifts the hours, because there is no refill before the clock's own zero.

Open share and rounds to map on three layouts of 700 stakes and 4 GPS, 60 rounds, sim engine, changing `RUSH_FACTOR`:

| refill in the first 16 minutes | seed 21 | seed 22 | seed 23 | mean open share |
| --- | --- | --- | --- | --- |
| flat, 140 bytes a round | 0.771, 20 | 0.778, 29 | 0.770, 20 | 0.773 |
| 270, then 92 | 0.826, 18 | 0.773, 35 | 0.797, 15 | 0.799 |
| 300, then 82 | 0.762, 17 | 0.750, 52 | 0.802, 15 | 0.772 |

## Choice

The empty bucket, with 270 bytes a round at first. The gain is modest and three layouts are few. A survey that has not
mapped itself when the rush ends, as with seed 22, is slowed by the repayment.

## The rush was mostly spilt

Surveys of 2,000 stakes with six random receivers mapped too slowly, and I had put that down to the speed of a wave in the mesh. Then I ran them
with a budget of 40,000 bytes, only to get an upper bound, and 8 of 14 mapped in 60 rounds instead of 1. A count of bytes by round showed why. The
rush offered 4,320 bytes and the stakes used about 3,000, so the bucket overflowed. From round 20 they repaid all of it, at 92 bytes a round, and
stepped in only three rounds of four.

The proof already allowed more. An hour that starts at *t* gets the flat refill less the lead at *t*, so the bucket may hold that lead on top of its
depth. And an hour that starts before zero has no full bucket behind it, so one depth more can be handed out in the first two minutes.

| 14 layouts, 70 rounds | mapped in 60 | open share | usable at round 60 | bytes a round |
| --- | --- | --- | --- | --- |
| bucket of fixed depth | 1 | 0.611 | 78.9% | 128 |
| bucket that holds the lead (kept) | 8 | 0.648 | 84.0% | 141 |
| the same, anchors every 20 rounds and not 10 | 8 | 0.640 | 83.7% | 138 |
| a budget of 40,000 | 8 | 0.664 | 85.8% | 159 |
| the same, anchors every 5 rounds | 8 | 0.660 | 85.8% | 169 |

It still needs no disk, and the property test with restarts passes unchanged. Seven of the eight had been just short, which flatters the first column.

## The bucket as built

A stake spends from a token bucket that is empty at each boot. Its depth plus an hour's refill is the budget, so no
sliding hour can exceed it, whatever happens to the disk. On the default radio the depth is 600 bytes, and a round
brings 140. The survey's first two minutes bring one bucketful more, its first 16 minutes 270 a round, and the rest of
that hour 92.

With `collisions = true` a stake slows its refill to its share of 40% of the air. The backbone gets up to four times
the share of the rest.
