# No sprint after a storm

**Problem.** `frostmark`'s storm reopens in 8 or 9 rounds, where the target is 7. And `recovery` holds only narrowly: at `54abb80b` (seed 830417), the storm's median error was 0.54 m before it, and 0.62 m in rounds 50 to 59 after, against a limit of 0.64.
Neither is mended. This is what was tried.

**Bytes are the limit, not wakes.** I resumed one run of `frostmark-district` from three rounds before the storm's end. Its stakes spend every byte for an hour.
In the first ten rounds each spends 570 bytes on ranges and readings, 350 on beacons, 230 on headers, and only 160 on its belief.

| after the storm | usable after 6; 7; 8; 9 rounds | median error after 18; 30; 42 rounds |
| --- | --- | --- |
| as it is | 0.49; 0.70; 0.84; 0.92 | 0.73; 0.55; 0.47 |
| beacons that came before their link was ranged are kept, and not sent once more | 0.48; 0.71; 0.84; 0.92 | 0.69; 0.70; 0.55 |
| that, and six quick wakes when the peers are back | 0.27; 0.55; 0.76; 0.89 | 0.68; 0.61; 0.58 |

The second saves 140 bytes of beacons, and gains no ground. The third is slower, since it pays for more headers. The errors of one district differ by chance as much as these do. I kept neither.

**No second head start.** A stake that has been silent for an hour could send 3,000 bytes at once within its budget. But a later life on an old disk would not know to repay them, and would pass it.
A mass restart has the same limit, and begins with an empty bucket.

**Where the error is.** These are medians in that district, in metres. The parts add as vectors.

| round; the storm ends in 360 | all | the fixes | stale tie points | the mesh |
| --- | --- | --- | --- | --- |
| 118 | 0.48 | 0.28 | 0.06 | 0.51 |
| 370 | 1.30 | 0.29 | 0.86 | 0.74 |
| 380 | 0.70 | 0.13 | 0.19 | 0.59 |
| 400 | 0.49 | 0.14 | 0.16 | 0.42 |
| 410 | 0.43 | 0.21 | 0.07 | 0.45 |

For ten rounds the largest part is the tie points. The two meshes move 0.9 m as they meet, and a receiver withholds its tie point until it is still.

In the full survey, what is left after 50 rounds lies along the storm's rim.

| storm's stakes | rounds 110 to 119 | 380 to 389 | 410 to 419 | 420 to 429 | 470 to 479 |
| --- | --- | --- | --- | --- | --- |
| over 600 m inside | 0.51 | 0.83 | 0.54 | 0.48 | 0.39 |
| within 200 m of the rim | 0.60 | 0.73 | 0.71 | 0.71 | 0.58 |

My guess is that the settled stakes outside, which step once in ten rounds, hold a dent along the rim. Unsettling two or three hops of them would test that. It needs runs of the full survey, and was not tried.
