# How GPS corrections blend with the mesh

## The problem

Ranges fix the mesh's shape but not its place, and the ice carries it along. In belief propagation a GPS stake pulls on its
neighbours, and that pull spreads by diffusion: one receiver must move hundreds of stakes, through their links.

## The options

In all but "no correction" and "GPS pulls the mesh", each GPS stake broadcasts its fix and its place in the mesh, and a stake
adds a weighted mean of those differences to its own position and particles. The other sides are
`benchmarks/tradeoffs/patches/blending.patch`, on commit 6cca981.

| option | weights |
| --- | --- |
| kriging | those of least variance, from a variogram, the particles, and each fix's own noise |
| nearest GPS stake | all on one |
| inverse distance, or its square | by distance alone |
| no correction | none: the mesh stays where the landmarks put it |
| GPS pulls the mesh | none: a GPS stake takes its fix as one more message, as in textbook BP |
| GPS pulls, and kriging | both |

Every variant still sends the GPS stakes' records, so this compares accuracy and not bytes. All keep the rule that pulls a
stake towards its landmarks when the two disagree, which limits how far an uncorrected mesh can lag.

## Results

```sh
python -m benchmarks.tradeoffs blending    # seeds 701 to 704; 500 to 800 stakes, 5 or 6 GPS, 150 rounds
```

Each cell has one run of each of the [four surveys](../project/figures-of-0.6.0.md#trade-offs): even / sparse / fast / rough.

| variant | open share | rounds to map | error (m) | reach (m) | worst coverage (%) |
| --- | --- | --- | --- | --- | --- |
| kriging | 0.94 / 0.779 / 0.88 / 0.901 | 12 / 121 / 43 / 16 | 0.498 / 0.768 / 0.912 / 0.81 | 2.9 / 3.41 / 3.21 / 2.74 | 99.6 / 98.6 / 99.7 / 99.4 |
| nearest GPS stake | 0.938 / 0.705 / 0.845 / 0.88 | 12 / never / never / 16 | 0.629 / 0.822 / 1.02 / 0.902 | 3.68 / 4.62 / 4.05 / 3.86 | 100 / 99.4 / 99.8 / 99.4 |
| inverse distance | 0.942 / 0.733 / 0.847 / 0.894 | 12 / never / 78 / 16 | 0.568 / 0.793 / 0.872 / 0.805 | 3.64 / 3.79 / 3.6 / 2.97 | 100 / 98.6 / 99.8 / 99.4 |
| inverse distance squared | 0.938 / 0.747 / 0.858 / 0.899 | 12 / never / 63 / 16 | 0.609 / 0.81 / 0.891 / 0.814 | 3.67 / 3.77 / 3.44 / 2.97 | 99.6 / 99 / 99.8 / 99.4 |
| no correction | 0.942 / 0.683 / 0.825 / 0.891 | 12 / never / 102 / 17 | 0.517 / 1.09 / 1.35 / 0.832 | 3.45 / 4.38 / 4.01 / 3.47 | 100 / 98.2 / 99.7 / 99.4 |
| GPS pulls the mesh | 0.942 / 0.688 / 0.826 / 0.891 | 12 / never / 101 / 17 | 0.522 / 1.05 / 1.32 / 0.8 | 3.41 / 4.27 / 3.88 / 3.32 | 100 / 98.2 / 99.7 / 99.4 |
| GPS pulls, and kriging | 0.942 / 0.723 / 0.858 / 0.898 | 12 / never / 69 / 16 | 0.495 / 0.961 / 1.05 / 0.805 | 3.16 / 3.95 / 3.61 / 3.08 | 100 / 99 / 99.7 / 99.4 |

In 150 rounds the fastest ice moves only 1.5 m, so four of them ran for 480, on fresh seeds.

```sh
python -m benchmarks.tradeoffs blending --seed 801 --rounds 480 --only 'kriging$|squared|mesh'
```

| variant | open share | rounds to map | error (m) | reach (m) | worst coverage (%) |
| --- | --- | --- | --- | --- | --- |
| kriging | 0.979 / 0.94 / 0.946 / 0.963 | 13 / 41 / 92 / 18 | 1.02 / 0.513 / 0.492 / 0.672 | 2.66 / 2.8 / 2.53 / 2.64 | 99.4 / 99.6 / 99.8 / 99.4 |
| inverse distance squared | 0.979 / 0.903 / 0.937 / 0.964 | 13 / 56 / 116 / 18 | 1.05 / 0.631 / 0.537 / 0.69 | 3.03 / 4.14 / 2.62 / 2.83 | 99.9 / 99.8 / 100 / 99.4 |
| GPS pulls the mesh | 0.972 / 0.893 / 0.913 / 0.959 | 13 / 133 / 152 / 23 | 0.967 / 0.571 / 1.44 / 0.548 | 3.25 / 3.59 / 2.75 / 3.11 | 100 / 99.8 / 98.7 / 99.6 |
| GPS pulls, and kriging | 0.977 / 0.912 / 0.933 / 0.962 | 13 / 68 / 121 / 22 | 0.876 / 0.531 / 0.984 / 0.587 | 3.02 / 3.39 / 2.62 / 2.97 | 99.9 / 99.6 / 100 / 99.4 |

No stake was misleading in any run.

## What the figures say

**Kriging wins on reach more than on error.** It has the smallest reach in all eight runs. Inverse distance comes within
12 cm of its error, but has up to 1.3 m more reach, and loses up to 5 points of open share. It ignores that two receivers side
by side say the same thing, and that a near one can be the noisier. The nearest GPS stake alone hands its whole bias to
everyone.

**The pull hardly acts.** After 150 rounds its error is within 4 cm of having no correction at all. On fast ice it is three
times kriging's by round 480.

**A wrong guess: that doing both would be best.** On slow ice in the long runs, the pull did lower the error on two surveys
of three, by 9 and 14 cm. But it doubled the error on fast ice, and raised the reach everywhere. The likely cause is that a
pulled GPS stake dents the mesh around itself, so its difference understates what the stakes further off need.

## The decision

Kriging over a mesh that floats. Its open share is the best or within 0.2 points of it in every run. It costs one solve of at
most six unknowns in each round.
