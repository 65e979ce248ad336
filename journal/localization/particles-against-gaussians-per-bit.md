# What a belief is on air: particles against Gaussians, per bit

## The problem

A belief goes out as one or two modes, in every round while the mesh settles. A mode is 39 bytes as 16 particles of 8 bits an
axis, and 9 bytes as a mean and covariance. Are the other 30 bytes worth sending, and is 16 by 8 the right shape?

## The options

All are patches to commit 6cca981, in `benchmarks/tradeoffs/patches/`. The landmarks, the step of the mean, the GPS
correction and the slack on regions are the same in each.

| option | bytes a mode | where the region comes from |
| --- | --- | --- |
| n particles of b bits (`bits.patch`) | 7 + nb/4 | the spread of the aligned particles |
| Gaussian, BP (`gaussian.patch`) | 9 | the sum of the precisions of the landmarks and all messages, plus the GPS stakes' variance |
| Gaussian, BP, twice as wide | 9 | the same, with both axes doubled |
| Gaussian, intersection | 9 | covariance intersection of the landmarks and the messages |

The Gaussian stakes do not take their own last message out of a neighbour's, since one broadcast serves all. Intersection
sets only their covariance; the mean still takes the mesh's step, which is kinder than the
[textbook rule](aligned-particles-against-reweighting-and-intersection.md).

## Small surveys

```sh
python -m benchmarks.tradeoffs particles    # seeds 701 to 704; 500 to 800 stakes, 5 or 6 GPS, 150 rounds
```

Each cell has one run of each of the [four surveys](../project/figures-of-0.6.0.md#trade-offs): even / sparse / fast / rough.

| variant | open share | error (m) | reach (m) | worst coverage (%) | bytes an hour |
| --- | --- | --- | --- | --- | --- |
| 16 particles, 8 bits | 0.94 / 0.779 / 0.88 / 0.901 | 0.498 / 0.768 / 0.912 / 0.81 | 2.9 / 3.41 / 3.21 / 2.74 | 99.6 / 98.6 / 99.7 / 99.4 | 3,041 / 3,930 / 7,252 / 3,470 |
| 24 particles, 8 bits | 0.94 / 0.699 / 0.881 / 0.886 | 0.505 / 0.739 / 0.834 / 0.806 | 2.85 / 3.82 / 3.27 / 2.76 | 99.6 / 99.6 / 100 / 99.6 | 3,472 / 4,700 / 7,848 / 4,010 |
| 8 particles, 8 bits | 0.938 / 0.83 / 0.908 / 0.904 | 0.482 / 0.66 / 0.874 / 0.784 | 2.9 / 3.34 / 3.2 / 2.71 | 99.8 / 97 / 99.2 / 97 | 2,618 / 3,466 / 6,493 / 3,015 |
| 4 particles, 8 bits | 0.93 / 0.86 / 0.929 / 0.89 | 0.484 / 0.675 / 0.799 / 0.78 | 2.8 / 2.87 / 2.81 / 2.43 | 99.1 / 96.6 / 97.2 / 95 | 2,410 / 3,315 / 6,164 / 2,868 |
| 8 particles, 6 bits | 0.938 / 0.848 / 0.907 / 0.906 | 0.507 / 0.623 / 0.888 / 0.777 | 2.91 / 3.3 / 3.15 / 2.65 | 99.9 / 97.8 / 99.5 / 98.4 | 2,693 / 4,027 / 6,451 / 3,136 |
| 16 particles, 6 bits | 0.941 / 0.805 / 0.901 / 0.903 | 0.493 / 0.679 / 0.873 / 0.776 | 2.86 / 3.24 / 3.16 / 2.72 | 99.6 / 98.2 / 99.8 / 99.2 | 3,318 / 5,151 / 7,116 / 3,807 |
| 16 particles, 4 bits | 0.941 / 0.789 / 0.894 / 0.893 | 0.517 / 0.588 / 0.869 / 0.787 | 3.16 / 3.57 / 3.26 / 2.82 | 99.6 / 98.2 / 99.7 / 99.2 | 5,475 / 6,792 / 7,170 / 6,028 |
| Gaussian, BP | 0.903 / 0.803 / 0.915 / 0.9 | 0.65 / 0.966 / 0.736 / 0.808 | 1.52 / 2.13 / 2.04 / 1.77 | 82.2 / 55.6 / 70.5 / 89 | 2,283 / 3,139 / 5,798 / 2,642 |
| Gaussian, BP, twice as wide | 0.947 / 0.908 / 0.953 / 0.921 | 0.642 / 0.987 / 0.79 / 0.79 | 2.7 / 3.57 / 3.14 / 2.98 | 100 / 93.8 / 99.8 / 99.8 | 2,245 / 3,108 / 5,770 / 2,684 |
| Gaussian, intersection | 0.93 / 0.551 / 0.694 / 0.788 | 0.562 / 0.741 / 0.865 / 0.814 | 4.51 / 4.9 / 4.9 / 3.97 | 100 / 97 / 99.8 / 99.4 | 2,380 / 3,262 / 5,874 / 2,847 |

No stake was misleading in any of these. The doubled Gaussian has the best open share on all four, the fewest bytes or
nearly, and coverage over 90%. It looked like the winner.

## Large surveys

So the leaders ran again on fresh seeds, with four times the stakes and twice the GPS. That is 170 to 320 stakes for each
GPS stake, nearer to the 333 of the full survey.

```sh
python -m benchmarks.tradeoffs particles --seed 801 --size 4 --rounds 100 \
    --only '^(16|8) particles, 8|twice|16 particles, 6|^4 '
```

| variant | open share | error (m) | reach (m) | worst coverage (%) | most misleading | bytes an hour |
| --- | --- | --- | --- | --- | --- | --- |
| 16 particles, 8 bits | 0.887 / 0.646 / 0.78 / 0.483 | 0.688 / 0.813 / 0.717 / 1.01 | 2.6 / 3.68 / 3.16 / 4.9 | 99.5 / 99.9 / 98.3 / 99.9 | 0 / 0 / 1 / 0 | 4,337 / 5,969 / 6,428 / 4,968 |
| 8 particles, 8 bits | 0.885 / 0.683 / 0.791 / 0.497 | 0.619 / 0.752 / 0.79 / 1.02 | 2.32 / 3.38 / 2.93 / 4.8 | 98.2 / 99.7 / 97.4 / 99.8 | 0 / 0 / 4 / 0 | 3,657 / 5,204 / 5,891 / 4,166 |
| 4 particles, 8 bits | 0.858 / 0.681 / 0.767 / 0.562 | 0.634 / 0.797 / 0.759 / 0.822 | 2.01 / 3.06 / 3.18 / 4.11 | 94.4 / 96.5 / 95.6 / 98.2 | 0 / 0 / 2 / 0 | 3,281 / 4,788 / 5,550 / 3,765 |
| 16 particles, 6 bits | 0.888 / 0.667 / 0.789 / 0.519 | 0.672 / 0.753 / 0.691 / 0.841 | 2.53 / 3.44 / 3.1 / 4.85 | 99.6 / 99.9 / 98.2 / 99.8 | 0 / 0 / 3 / 0 | 4,566 / 6,236 / 6,383 / 5,314 |
| Gaussian, BP, twice as wide | 0.91 / 0.872 / 0.844 / 0.786 | 0.753 / 0.81 / 0.857 / 1.02 | 2.55 / 2.9 / 2.76 / 2.85 | 96.4 / 96.3 / 84 / 86.2 | 0 / 0 / 83 / 6 | 2,922 / 4,189 / 5,214 / 3,304 |

`honest` allows 3 / 2 / 2 / 2 misleading stakes here.

## What the figures say

**A constant factor does not carry over.** BP's variance describes a stake's own links. The doubled Gaussian claims 2.6 to
2.9 m on every large survey, whatever its error, and breaks `honest` on two of the four, once with 83 misleading stakes.
Undoubled, it breaks it on all four small ones. Intersection is honest, but gives up 1 to 23 points of open share.

**A wrong guess: that fewer bits would save bytes.** Four bits make a mode 16 bytes shorter, and raise the settled traffic by
over 70% on slow ice. The likely cause is that rounding then moves a cloud by more than the censor's threshold. Six bits cost
4-31% more there. Dropping particles does save, but 8 in place of 16 saves only 8-16%, because headers, ranging and GPS
news stay.

**Fewer particles open a little more ground, and are less safe.** Worst coverage mostly falls with each halving. On the large fast
survey, 8 particles had 4 misleading stakes and 6 bits had 3, against a limit of 2. That is one run, and 4 particles had
only 2, so it is weak evidence. 24 particles bought nothing.

## The decision

16 particles of 8 bits. Halving them would gain 0 to 5 points of open share, and a run that breaks `honest` counts for
nothing. The price of that caution shows on the large rough survey: 1.0 m of error, 4.9 m of reach, and half the ground
closed.
