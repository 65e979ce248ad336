# What the fixes cost against 0.7.0

Entry: new

The tables and their methods are in [those releases' figures](figures-of-0.7.0-and-0.8.0.md). Each bug's file has the cost of its own fix.

| | 83a0b7d | now | measured on |
|---|---|---|---|
| open share | 0.945 | 0.927 | one survey of 3,000 stakes, the same for both |
| open share | 0.959 to 0.965 | 0.904 to 0.922 | `frostmark`, on different seeds |
| median reach | 2.32 m | 2.62 m | the 3,000, in the last round |
| bytes | 1 | 1.06 | the 3,000 |
| CPU | 1 | 1.31 | the 3,000, medians of three runs in the sim |

The CPU was not profiled, so it is not known which fixes took it. Median error is about the same: 0.50 m and 0.51 m.

Hard ground pays more: surveys with three receivers, fast shear, long rounds and thin strips. The README's known issues say how much.
