# How often would an ideal observer break `recovery`?

## Problem

About one campaign survey in twenty breaks `recovery`, always on median error. [Earlier](../faults/pace-and-recovery.md) I found that the same error wanders without any fault.
That did not say whether a better stake could end the breaks, or how near we were.

## The observer

`benchmarks.ideal` solves each survey centrally from the truth, with every link's range exact but for its bias. No fault touches it. It follows each receiver with the
stakes' own filter, and the real checker judges it. [Its figures](../project/figures-of-0.6.0.md#an-ideal-observer) are of the same order as ours, and it breaks on some of the same seeds.
An early estimate can be lucky: the fixes' noise happens to cancel the biases, and then goes away.

A linear version of it is quick enough to compare filters.

| break `recovery` | campaign, slow or still ice (665) | campaign, 14 m/day (991) | `storm-small` (400) |
| --- | --- | --- | --- |
| each receiver filtered alone, as the stakes do | 1 | 26 | 34 |
| velocities pooled over the receivers, which a stake could do | 2 | 20 | 30 |
| the receivers' relative motion known exactly | 2 | 14 | 28 |
| the whole flow known, which nobody is told | 0 | 0 | 5 |

So the floor comes from not knowing the flow after six fixes. Pooling would take a fifth off the floor and 1% off the error, and I did not build it.

## What lies between it and the stakes

On 48 calm campaign surveys I replaced the stakes' parts one by one with ideal ones. The last column stands for the promise: how often the median error of a third of a
survey rises by over 0.1 m, from round 50 or 60 to round 130, 150 or 170.

| estimate | median error at round 170, slow ice (m) | rises by over 0.1 m |
| --- | --- | --- |
| as published | 0.499 | 9.6% |
| with the best possible interpolation | 0.473 | 9.3% |
| and a central solve of the stakes' own ranges | 0.454 | 8.0% |
| and no fresh noise in the ranges | 0.436 | 5.6% |
| and no link lost to an outage | 0.435 | 4.1% |

I had expected the interpolation to matter most. It costs the most error, but the same error before and after. No single part is worth more than a quarter of the rate,
and the largest needs many more readings, in the hour with no bytes to spare.

## Decision

No change to the stake. A campaign of 200 with no break at all would be luck, even for the observer. The ways to get one for certain are to be worse before a fault, or
to stop listening after it.
