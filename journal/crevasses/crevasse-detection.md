# Finding crevasses

## Problem

A 2 cm/day opening must be found within ten days. One link's rate is then known to 2.5 cm/day (95%), and less than the
full opening shows on a slanting link. Shear meanwhile stretches ordinary links by several cm/day.

The obvious rule, to call a link fast if its interval is above zero, fails both ways. On 1,350 staged stakes it flagged
44% of the 41 links across the crevasse on day 10, and 730 of the 7,279 others. By day 120 it flagged 3,545 others.

## Choice

About five links cross each 45 m of a crevasse, so a line has the evidence that a link lacks. In windows 450 m wide,
rates are fitted by a polynomial velocity field, with and without a jump across each of 672 lines. The best line is
trimmed, tested, and joined to those of the next windows.

The field's degree is chosen for each window by Akaike's criterion, up to a cap. Ten seeds each:

| cap | 2 cm/day over 300 m found on day 10 | false lines then | false lines in fast shear, day 40 |
| --- | --- | --- | --- |
| uniform strain | 9 | 3 | 12 |
| degree 2 | 9 | 0 | 1 |
| **degree 4** | 8 | 0 | 1 |

Degrees 2 and 4 cannot be told apart on so few seeds. Degree 4 stays because it holds Glen's quartic profile exactly.

## The threshold

Lines that pass it go on to the test in [shear-or-opening.md](shear-or-opening.md). It rises with the number of windows, so
that ranging noise gives about 0.05 such lines at any size. That needs the number of
independent tries in a window, which was set on day 10 of fresh seeds:

| tries | sigmas at 1,350 stakes | searches with a false piece, of 160 | 300 m crevasses found, of 40 |
| --- | --- | --- | --- |
| 300 | 4.76 | 7 | 36 |
| **1,000** | 5.00 | 2 | 35 |
| 3,000 | 5.21 | 1 | 31 |
| 10,000 | 5.43 | 1 | 28 |

The benchmark's own 20 seeds gave 3, so the two sets together give 5 in 180.

## What went wrong

- Lines first ran right across the window and were trimmed by a vote. A short crevasse was then met at any angle, and
  the polynomial took up the rest: 10 cm/day over 150 m read as about 2 cm/day, often in two pieces. Trimming by the fit
  itself, then searching again near the stretch, gives one line at 3 to 7 cm/day.
- A sliding line read as an opening one, because a line drawn a few degrees askew turns part of a slide into an opening.
  Sliding is now fitted too, and the opening must exceed 15% of it.
- Links that had parted weeks before still voted, with a rate from another geometry. Leaving them out, along with the
  trimming above, took false lines in fast shear on day 120 from 10 to 2 in 8 searches.
- Satellite velocities of the Aletsch Glacier give 22 lines after 40 days. We guessed that these were 100 m bands of
  stretching, and tested each line against such a band. There were still 22, so it was dropped.
- The first compiled loops used array expressions and took about 10 s to compile, a third of a command's time limit.
  They now allocate nothing, and a first run costs about 5 s more than a later one.
