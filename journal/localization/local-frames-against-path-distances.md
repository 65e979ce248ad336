# Cold start: local frames, against path distances

## The problem

A stake can be twenty hops from GPS, and belief propagation from a cold start
[does not find it](textbook-nbp-is-not-enough.md). Something else must give each stake a first position. The mesh removes a
smooth error only slowly, so that position also sets the error and reach for the first hours.

## The options

| option | what travels for each GPS stake | the first position |
| --- | --- | --- |
| local frames | a vector, carried from each stake's frame into the next; 16 bytes, and each stake's patch | a rigid fit of the vectors |
| plain paths | the shortest sum of ranges; 9 bytes | where the rings cross |
| straightened paths | the same, but unfolded across each pair of upstream neighbours, as in fast marching | where the rings cross |

The paths are `benchmarks/tradeoffs/patches/paths.patch`, on commit 6cca981. They replace the vectors and nothing else: the
mesh, the particles and the radio are the real ones. A stake still solves its own patch, to straighten with and to find
blocked links, but does not send it.

## Giving the paths a fair chance

A path is always too long, by an amount that depends on how many bends are left in it. That error was fitted to the truth
on seeds 601 to 603, which flatters the paths: a stake does not know its glacier's density.

| attempt | worst coverage, straightened | worst coverage, plain |
| --- | --- | --- |
| a guessed bias and variance for each bend | 63-77% | 79-85% |
| both fitted; no unfolding between neighbours whose paths differ by over 1.5 bends | 79-89% | 77-80% |
| no position from fewer than three rings (fresh seeds, below) | 94-97% | 93-96% |

The second attempt failed only in rounds 4 to 11, while few rings had arrived. The cure has a price: two rings are all that
a ridge with two GPS stakes ever gets, so this variant cannot give it two tight lobes.

Straightening works where it can see. With under half a bend left, a 400 m path is good to 1.0-1.3 m, where a plain path of
320 m is 11-16 m too long. But a bend around a gap in the stakes stays for good. With four bends, a straightened path is
12-19 m too long, and scatters by 8-23 m.

## Results

```sh
python -m benchmarks.tradeoffs cold-start    # seeds 701 to 704; 1,000 to 1,600 stakes, 7 or 8 GPS, 100 rounds
```

Each cell has one run of each of the [four surveys](../project/figures-of-0.6.0.md#trade-offs): even / sparse / fast / rough.

| variant | open share | rounds to map | error in round 20 (m) | error (m) | reach (m) |
| --- | --- | --- | --- | --- | --- |
| local frames | 0.886 / 0.388 / 0.892 / 0.754 | 18 / never / 16 / never | 0.938 / 1.15 / 0.796 / 1.04 | 0.548 / 1.33 / 0.706 / 0.819 | 2.95 / 10.8 / 2.68 / 3.45 |
| straightened paths | 0.19 / 0.253 / 0.481 / 0.354 | never / never / never / never | 3.16 / 6.18 / 1.71 / 2.04 | 0.929 / 4.78 / 0.9 / 1.7 | 5.95 / 14.8 / 4.43 / 5.31 |
| plain paths | 0.0207 / 0.0353 / 0.0855 / 0.0312 | never / never / never / never | 11.3 / 20.8 / 10.2 / 11.9 | 3.02 / 19.4 / 4.42 / 6.38 | 17.1 / 50.9 / 32.2 / 34.3 |

| variant | worst coverage (%) | most misleading | bytes in the first 20 rounds | bytes an hour |
| --- | --- | --- | --- | --- |
| local frames | 99.9 / 96.9 / 99.9 / 100 | 0 / 0 / 0 / 0 | 3,738 / 4,111 / 4,017 / 4,160 | 4,439 / 6,331 / 6,535 / 4,714 |
| straightened paths | 96.9 / 94.9 / 97.3 / 94.5 | 0 / 0 / 0 / 1 | 3,217 / 3,833 / 3,629 / 3,662 | 6,264 / 6,787 / 6,278 / 5,869 |
| plain paths | 93.1 / 93.1 / 96.4 / 93.7 | 0 / 0 / 0 / 0 | 2,986 / 3,739 / 3,435 / 3,351 | 6,526 / 6,782 / 6,868 / 6,536 |

## The decision

Local frames. A vector keeps its direction, so going round a gap costs it noise but no bias. The open share is 1.5 to 4.7
times that of straightened paths, for 7-16% more bytes in the first 20 rounds. On three surveys of four the bytes come back
later, as the mesh has less left to correct.

**A wrong guess:** that the first position hardly matters once the mesh takes over. From plain paths the median error was
still 3 to 19 m in rounds 71 to 100.

Local frames are weakest on the sparse survey, where an error of 1.3 m came with a reach of 10.8 m.
