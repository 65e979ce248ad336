# A link's opening rate and its interval

## Problem

At least 90% of intervals must hold the true rate. A link's bias is fixed, so it drops out of a slope. Three other things
do not: wild readings, a change of pace, and shear, which turns a link so that it has no single rate.

## Wild readings and changes of pace

1,350 stakes in shear, staged readings every 6 hours, 0.1% of them wild.

| | plain least squares | **wild readings dropped, last stretch only** |
| --- | --- | --- |
| half-width after 10 days, median / 99th percentile | 2.5 / 1,400 cm/day | 2.5 / 13 cm/day |
| after 120 days | 0.06 / 15 cm/day | 0.06 / 1.3 cm/day |
| links across a crevasse that began on day 80: intervals that hold the rate on day 120 | 7% | 93% |

A reading is wild if no line through two of its four neighbours passes near it. That follows a kink, where a test
against the whole fit would drop the newest readings of a crevasse that has just begun. A kink must explain 18 noise
variances and beat a parabola, or shear alone would cut most histories short. The noise is measured from the survey's
own readings, since hardware may be worse than its data sheet.

## Which true rate?

We first took the rate to be the mean over the stretch, and 95% of intervals held it. But a team reads it as today's
rate. Over 120 days the two differ by more than the interval, well before the curve shows in one link's readings.

Real stakes, 180 of them, 120 days of parabolic shear. Share of intervals that hold the rate at each time:

| interval widened by | start | middle | end | median half-width |
| --- | --- | --- | --- | --- |
| the link's own curvature, where it is significant | 69% | 95% | 69% | 0.07 cm/day |
| also the drift that the ends' published velocities imply | 87% | 98% | 90% | 0.11 cm/day |
| **that drift times 1.3** | 93% | 98% | 96% | 0.13 cm/day |

Two ends passing at speed v, a distance d apart, gain v²/d of rate a day. The stakes' relative velocities were good to
0.3 cm/day by then. At ten days the widening is negligible.

## Where readings come from

The `acks` table, not the disks. It holds every reading that is safe on both ends, it is there during a simulated run,
and it is one copy of each. A reading's id carries the time at which it was taken, so a late acknowledgement does not
bend a slope. The cost is the newest readings, until they are acknowledged.
