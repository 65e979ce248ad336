# Aligned particles, against reweighted BP and covariance intersection

## The problem

Loopy BP counts evidence again each time it comes round a loop. Its covariance then describes the links, not the error: on
this glacier it claims 0.60 m by round 10, whether it is 1 m or 14 m off. A stake needs a region that follows its real error.

## The options

| option | idea |
| --- | --- |
| uniformly reweighted BP | each message counts a fraction `rho`, which discounts what is counted twice |
| covariance intersection | fuse each message as if it could be fully correlated with the stake's own belief |
| aligned particles | run the same update in 24 perturbed worlds that all stakes share, and publish their spread |

`benchmarks/peers/gaussian.py` has all three on one linearised model, with the same readings, start and lost frames, no byte
limit and no slack on the regions. Each starts from the truth plus a smooth error, and is told its size. The particles also
know how smooth it is, which a real stake has to get from its landmarks.

```sh
python -m benchmarks.peers gaussian-bp reweighted-0.4 intersection aligned aligned-reweighted-0.4 \
    --start-m 1 --rounds 200 --seed 101
```

Each cell has seeds 101 / 102 / 103, on 20,000 stakes with 60 GPS. The central bound is 0.45-0.54 m of error and 0.97 m of
reach.

## From 1 m off, at round 120

| method | median error (m) | median reach (m) | coverage (%) |
| --- | --- | --- | --- |
| plain BP | 0.80 / 1.08 / 1.36 | 0.60 | 31 / 17 / 12 |
| reweighted, 0.5 | 0.73 / 0.95 / 1.27 | 0.82 | 54 / 36 / 23 |
| reweighted, 0.4 | 0.64 / 0.73 / 1.15 | 1.3 to 1.4 | 91 / 91 / 60 |
| reweighted, 0.35 | 0.84 / 0.79 / 1.31 | 6.3 to 6.7 | 96 / 93 / 94 |
| reweighted, 0.3 | 1.89 / 1.95 / 2.19 | 38 to 40 | 100 / 96 / 98 |
| covariance intersection | 0.91 / 1.23 / 1.54 | 2.45 | 97 / 98 / 81 |
| aligned particles on plain BP | 0.80 / 1.08 / 1.36 | 2.5 to 2.7 | 94 / 97 / 81 |
| aligned particles on reweighted, 0.4 | 0.64 / 0.73 / 1.15 | 2.0 to 2.5 | 99 / 98 / 89 |

## From 10 m off, at round 120

| method | median error (m) | median reach (m) | coverage (%) | misleading (%) |
| --- | --- | --- | --- | --- |
| plain BP | 6.6 / 10.1 / 12.3 | 0.60 | 1 / 0 / 0 | 26 / 51 / 61 |
| reweighted, 0.5 | 4.6 / 7.8 / 9.2 | 0.82 | 4 / 0 / 0 | 12 / 27 / 46 |
| reweighted, 0.4 | 1.6 / 3.1 / 3.1 | 1.3 to 1.4 | 38 / 7 / 9 | 0 |
| reweighted, 0.35 | 0.8 / 1.0 / 1.5 | 6.3 to 6.8 | 99 / 92 / 88 | 0 / 0.3 / 2.6 |
| covariance intersection | 8.7 / 11.8 / 14.6 | 24.5 | 97 / 98 / 83 | 0 |
| aligned particles on plain BP | 6.6 / 10.1 / 12.3 | 23 to 24 | 94 / 96 / 78 | 0 |
| aligned particles on reweighted, 0.4 | 1.6 / 3.1 / 3.1 | 6.4 to 7.0 | 100 / 97 / 84 | 0 |
| aligned particles on reweighted, 0.35 | 0.8 / 1.0 / 1.5 | 2.4 to 3.3 | 97 / 98 / 90 | 0 |

## What the figures say

**Reweighting gives a number, not a measure of error.** At 0.4 it claims 1.3 to 1.4 m from either start, and covers anywhere
from 7% to 91%. Its reach is set by `rho` and the number of neighbours, and has a cliff. With d neighbours in all directions,
a message keeps some precision only while `rho` is above about 4/d. Here that is near 0.35, and reach goes from 1.3 m to
38 m between 0.4 and 0.3. The first sweep tried 0.25 and 0.15, and found reaches over 1 km on 2,000 stakes. No one value can
serve a ridge and a cluster of 250 neighbours.

**Covariance intersection is honest because it learns nothing.** A range constrains one direction, and taking it in costs
the other direction up to half its precision, so almost every message is refused. The median reach never left its starting
value, and the median error moved by at most 3 cm between rounds 10 and 200.

**Aligned particles follow the error of whatever update they ride on.** On plain BP they admit that it is slow. On a faster
update they shrink with it. No run of theirs had a misleading stake, to the 0.1% printed.

**They still need slack.** Seed 103 drew a large starting error, and all stakes share it. Even the exact starting ellipse,
which is what covariance intersection publishes, covers only 81-83% there. The central solve's exact regions cover 89% on
that seed.

**A wrong guess: reweighting was expected to change only the covariance.** Near its cliff it also moves the mean much
faster. At 0.35, 10 m of error fell to 1.4-1.8 m in 30 rounds, where plain BP still had 8-14 m. But it is unstable there: on
3,000 stakes (seed 5) the error was 1.6 m at round 120 and 226 m at round 200, while 0.4 was stable for 400 rounds. The
particles saw that too, and kept 99% coverage as it diverged. This implementation puts a floor under a sender's precision
once the receiver's message is removed, which may play a part in both effects.

## The decision

Aligned particles. They are the only option whose region both shrinks and stays honest, and they leave the update free to be
made faster, lossier or quieter without a new error model. They cost 25 copies of the arithmetic, about four times plain BP's
CPU here, and 24 particles in each message. They see nothing outside their own mode, and are only as honest as the data sheet
and their starting spread.
