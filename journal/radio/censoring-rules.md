# When a belief is worth sending

## The problem

A stake that sends its belief in every round uses 5,700 to 7,900 of its 9,000 bytes an hour, long after the map has settled.
But the mesh takes a step only when a belief is sent, so silence also slows it.

## The options

The stake sends if any of three things is true. Each was varied alone, on commit 27c0775, with
`benchmarks/tradeoffs/patches/censoring.patch`.

| rule | as chosen | the other sides |
| --- | --- | --- |
| it has changed | the position or the particles moved 5 cm | position only; 15 cm; KL divergence from the belief last sent; no threshold |
| it is young | for 60 rounds after a new mode or a move of 40 cm; 240 while wide | 20 rounds; never |
| heartbeat | every 10 rounds, or sooner if the ice has moved 9 mm | 5 or 16 rounds; never sooner |

"Heartbeat only" has the 10 rounds and nothing else.

## Results

```sh
python -m benchmarks.tradeoffs censoring    # seeds 701 to 704; 500 to 800 stakes, 300 rounds
```

Each cell has one run of each of the [four surveys](../project/figures-of-0.6.0.md#trade-offs): even / sparse / fast / rough.

| variant | open share | rounds to map | error (m) | reach (m) | bytes an hour |
| --- | --- | --- | --- | --- | --- |
| cloud moved 5 cm | 0.97 / 0.889 / 0.957 / 0.943 | 12 / 78 / 19 / 16 | 0.463 / 0.705 / 0.743 / 0.845 | 2.88 / 3.17 / 2.83 / 2.66 | 2,415 / 3,433 / 7,912 / 3,376 |
| always send | 0.97 / 0.895 / 0.957 / 0.941 | 12 / 75 / 19 / 16 | 0.448 / 0.616 / 0.743 / 0.817 | 2.74 / 3.1 / 2.83 / 2.61 | 5,674 / 6,216 / 7,912 / 6,108 |
| position moved 5 cm | 0.97 / 0.889 / 0.957 / 0.942 | 12 / 78 / 19 / 16 | 0.464 / 0.709 / 0.743 / 0.844 | 2.89 / 3.15 / 2.83 / 2.66 | 2,465 / 3,442 / 7,912 / 3,460 |
| KL over 0.002 | 0.97 / 0.889 / 0.957 / 0.943 | 12 / 78 / 19 / 16 | 0.457 / 0.711 / 0.743 / 0.829 | 2.88 / 3.15 / 2.83 / 2.64 | 2,448 / 3,586 / 7,912 / 3,392 |
| KL over 0.02 | 0.97 / 0.889 / 0.957 / 0.943 | 12 / 78 / 19 / 16 | 0.456 / 0.729 / 0.743 / 0.829 | 2.9 / 3.16 / 2.83 / 2.65 | 2,377 / 3,613 / 7,912 / 3,385 |
| cloud moved 15 cm | 0.97 / 0.889 / 0.957 / 0.942 | 12 / 78 / 19 / 16 | 0.471 / 0.735 / 0.743 / 0.831 | 2.91 / 3.15 / 2.83 / 2.66 | 2,334 / 3,818 / 7,912 / 3,380 |
| no threshold | 0.97 / 0.889 / 0.957 / 0.942 | 12 / 78 / 19 / 16 | 0.483 / 0.736 / 0.743 / 0.825 | 2.9 / 3.16 / 2.83 / 2.66 | 2,365 / 3,639 / 7,912 / 3,409 |
| never young | 0.971 / 0.865 / 0.957 / 0.941 | 12 / 113 / 19 / 16 | 0.471 / 0.664 / 0.709 / 0.83 | 2.89 / 3.21 / 2.83 / 2.69 | 2,108 / 3,378 / 7,918 / 3,243 |
| young for 20 rounds | 0.971 / 0.864 / 0.956 / 0.942 | 12 / 116 / 19 / 16 | 0.457 / 0.7 / 0.7 / 0.827 | 2.87 / 3.21 / 2.83 / 2.69 | 2,157 / 3,383 / 7,979 / 3,141 |
| heartbeat only | 0.963 / 0.778 / 0.913 / 0.923 | 18 / 249 / 68 / 39 | 0.472 / 0.737 / 0.71 / 0.843 | 2.87 / 3.27 / 3.04 / 2.71 | 2,206 / 3,095 / 5,629 / 2,950 |
| heartbeat 5 rounds | 0.97 / 0.891 / 0.957 / 0.942 | 12 / 77 / 19 / 16 | 0.462 / 0.666 / 0.743 / 0.821 | 2.82 / 3.14 / 2.83 / 2.63 | 2,836 / 3,678 / 7,912 / 3,586 |
| heartbeat 16 rounds | 0.97 / 0.888 / 0.957 / 0.943 | 12 / 78 / 19 / 16 | 0.447 / 0.716 / 0.743 / 0.827 | 2.89 / 3.21 / 2.83 / 2.67 | 2,288 / 3,440 / 7,912 / 3,550 |
| heartbeat never quickens | 0.97 / 0.889 / 0.957 / 0.943 | 12 / 78 / 19 / 16 | 0.463 / 0.7 / 0.711 / 0.853 | 2.88 / 3.18 / 2.93 / 2.66 | 2,415 / 3,446 / 5,867 / 3,195 |

Worst coverage was 98.6% or more in every run, and no stake was misleading. The first row is the chosen rule.

## What the figures say

**Censoring is nearly free.** On the three slow surveys it sends 43-55% of the bytes, and loses at most 0.6 points of open
share, 9 cm of error and 14 cm of reach.

**A wrong guess: that the measure of change would matter.** Position, particles, KL at either threshold, and no threshold at
all are within 0.1 points of open share and 11% of bytes. A settled mesh creeps by less than any of these thresholds, and
an unsettled one is young anyway.

**Sending early is what counts.** With only a heartbeat, mapping takes 1.5 to 3.6 times as long. The threshold alone
recovers that on three surveys. The sparse one also needs the young rule, which is worth 2.4 points and 35 rounds there.

**The heartbeat has reached its floor.** Going from 10 rounds to 16 saves 5% at best. With nothing but heartbeats, a stake
still sends 2,200 to 3,100 bytes an hour on slow ice, with its ranging, readings and GPS news.

**On fast ice the quickened heartbeat is the same as always sending.** At 14 m a day, leaving it out saves 26% of the bytes
with the same open share, for 10 cm more reach. These surveys have no faults, so they do not show what either costs in a
recovery.

## The decision

The 5 cm threshold, the young rule and a heartbeat of 10 rounds. KL divergence gains nothing over a distance, and needs
more arithmetic. The threshold stays on the whole cloud, since that costs no bytes here, and particles can change while the
position does not.
