# Hazards that no region shows

## Problem

Clear ground meant only that the stakes around knew where they were. Triangles span rock narrower than a radio's range, so a
third of one route on the Aletsch lay on rock of up to 42 degrees. A stake that vanished stayed usable for as long as its
region took to grow, and a route passed 9 m from it. (Both are prototype figures, from trials of 0.6.0.)

## One value for routes, maps and exports

`Ground` holds the vouched ground, a list of hazards and the outline, as plain shapes. Before, the route took crevasses away
for itself, and the exported zones left them bare, which reads as clear.

## Slope

The stakes' own altitudes are 50 m apart and good to 1 m, and miss a knoll between them. A copy of the user's elevation
model may be gigabytes. So `plan` samples it on the ice, at 10 m or as coarsely as 250,000 cells need: 19 m and 0.6 MB for
the Aletsch, read back in 1.1 s. A cell without data counts as steep. 25 degrees is our choice, not a standard.

## Vanished, or in a storm?

| rule | fails on |
| --- | --- |
| quiet for 10 rounds | every storm |
| quiet, and a neighbour is not | the whole rim of a storm |
| the stakes' `lost` alarms alone | records of 0.6.0, and more than six stakes at once |
| **a neighbour was heard well after it, and it is not within two links of a stake that fell quiet with three quarters of its own** | |

Comparing the times at which stakes were last heard, not their ages now, keeps a stake that vanished before a storm a hazard
during it, and changes nothing past the end of the record. The rule is judged two rounds back, since the first stakes to return
from a storm would otherwise outlive the rest. A stake that stops publishing is never excused. Alarms add the one case that
estimates cannot show: a GPS stake whose radio is dead. In `storm-small`, none of 13 rounds from before the storm to after it had
a vanished stake.

## GeoJSON at a pole

GDAL's own cutting left the zone round the South Pole showing as clear. Rings are now unwrapped in longitude, closed through
the pole if they wind round it, and folded back at 180 degrees. Sides are split more finely towards a pole, down to 0.5 m, to
stay within 5 cm of their line on the map.

## What another receiver buys

The planner's own next picks ignore slope, and on the Aletsch (20,000 stakes, 60 receivers) placed 7, 18 and 5 more stakes
within 2.5 m. Trying the middles of the largest weak parts as well, each by an exact update of the central solve, placed 63, 60
and 17, for 3 s more.

## Tried again from a wheel

With the wheel of `a51a871`, we planned 1,100 stakes on 2.1 km² of the Aletsch outline that has three rock islands, with its
elevation and velocity, ran it in the sim, and asked for 12 routes between random points. Four were refused for steep ground. The
other eight had no metre off the ice, though one's straight line had 165 m. Each kept 5.0 m from a no-go circle put on its
middle with `--avoid`. A separate slope, over 50 m of the triangulated source points, peaked at 25.8° on them, against the limit of 25°.
