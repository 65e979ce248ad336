# Altitudes that grow stale

Entry: W40

This monitor has since been [replaced by an allowance that needs no state](live-altimeters-by-default.md).

**Found by** an independent tester (a model), who made 36 stakes follow the surface from a slope of 5° onto one of 25°, for 58 m. No scenario could say so, since z never changed.
With `vz_m_per_day` it shows just the same: worst coverage is 69, 83 and 67%, usable stakes are up to 6.7 m off, and sound receivers are named.

## How large the error can be

A range is levelled with the heights as planted, so a link that has tilted to the angle a is too long by up to sec a − 1 of its length. That is 10% at 25°, and would close all ground at once if it
applied to the whole road from an anchor. It does not. After a travel of d, only the last d of any slope holds links that were not on it before. So along a flow line the errors sum to d (sec a − 1) at most.
That gives 6.0 m for the tester's case.

No range shows it. Ice that tilts without stretching gives the very ranges and altitudes of ice that stays level. Fixes show it only where it moves a receiver against the others, and a step in the
surface that lies between them moves none. So the allowance cannot wait for evidence.

## Options

| option | |
| --- | --- |
| Let each altimeter's variance grow | The mesh averages independent errors away, and this one is shared by a whole band. It would also grow with the distance from an anchor, as the true error does not. Not built. |
| Take the slope from the neighbours' altitudes | The front of a survey rides onto ice that nobody was planted on. Not built. |
| Count the travel at the speed bound | It closes ice of 0.3 m a day ten times too soon under the default bound. Not built. |
| Count it from the first place | A replanting or a receiver's jump would pass for travel. Not built. |
| **Sum the speed of the stake or its fastest anchor, and keep that on disk** | Chosen. A time without a record counts at the present speed, or up to the bound while the receivers' tracks are new. |

The allowance less 0.75 m goes into each semi-axis in quadrature, so the first 4.8 m of travel cost nothing. A GPS stake may publish its own fix instead.
That alone kept `honest`, but 7 of 9 runs over a brink still named sound receivers. So half the allowance is also a deviation of each place in the figure that receivers are checked against. Then none of 12 runs named one.

`terrain.max_slope_deg` is 30 by default. A scenario whose stakes all have one z and no `vz_m_per_day` is a level plane, and has 0. Plans and real stakes have 30 in any case.

## Results

36 stakes with six receivers, 58 m of travel. *Need* is the worst round's 90th percentile of error over reach.

| ground | altimeter | runs | worst coverage | need | open share |
| --- | --- | --- | --- | --- | --- |
| 5° to 25° | fixed, no allowance | 3 | 0.67 | 1.58 | broken |
| 5° to 25° | fixed | 4 | 1.0 | 0.48 | 0.58 to 0.62 |
| 5° to 25° | live | 3 | 1.0 | 0.50 | 0.99 |
| 25° to 5° | fixed | 4 | 1.0 | 0.57 | 0.53 to 0.60 |
| level to 30° | fixed | 4 | 1.0 | 0.57 | 0.52 to 0.60 |
| 81 stakes, all receivers above the brink | fixed | 2 | 1.0 | 0.62 | 0.48 to 0.51 |

**The cost on sound ice,** an even slope of 5°:

| travel | reach without | reach with | usable with |
| --- | --- | --- | --- |
| 20 m (20 days at 1 m a day) | 2.5 m | 3.3 m | all |
| 29 m | | | all |
| 39 m | | | only the receivers |
| 58 m | 2.6 m | 8.1 m | only the receivers |

So with fixed altitudes a survey lasts for about 30 m of travel: a season on ice of 0.3 m a day, and two days on `frostmark`'s fastest. A bound of 15° gives 130 m, and a live altimeter has no limit.

With every disk wiped on the brink, need was 0.51 and 0.54. Both runs missed `recovery`; the one that I looked into had a median error of 0.82 m, against a limit of 0.78.
Wiping 30% on an even slope kept every promise.

**Not covered.** Ice that is steeper than the bound. Altitudes that differ by melt or subsidence, and not by travel.
An independent tester (a model) let the far end of a still slope sink by 20 m over 180 m: coverage fell to 85%, and usable stakes were 5.6 m off. Its ranges and fixes are exactly those of ice that
stretches down the slope, so only a live altimeter, or closing all ice that stretches beyond the receivers, would do. [The second is now done](ice-that-sinks.md).

## Travel that no speed recorded

**Found by** an independent tester (a model). The sum of speeds misses a surge that passes while no fixes come, and a new disk misses all earlier ones.
The case has 40 stakes with five receivers above the brink, and a surge of 54 m in three days. Either all fixes stop during it, or the lower half is wiped after it.

| option | |
| --- | --- |
| Count all unrecorded time at the speed bound | Under the default bound, a stake that is replaced after day 10 would never open again. Not built. |
| Put the travel in each beacon | It costs bytes in every survey, and a wiped GPS stake has lost it too. Not built. |
| **Compare each fresh region with the last tight one** | Chosen, for outages. The distance less both radii is a lower bound on the travel. It is capped by the speed bound, so a replanting counts little. |
| **Neighbours say their travel** | Chosen, for new disks. It is a standing record of two bytes, sent only once the allowance has begun. A stake takes no more than the ice could have gone before its boot. |

| fault, four seeds | `honest` broken, before | after | worst coverage, before | after | worst usable error, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| no fixes | 3 | 0 | 0.65 | 1.0 | 6.3 m | 2.2 m |
| wipe | 3 | 0 | 0.65 | 0.975 | 6.3 m | 2.7 m |

On an even slope with 20 m of travel the open share stays 0.988. With an outage, a wipe and a replanting there, it goes from 0.892 to 0.891.

A first try with receivers on both sides of the brink showed nothing: its errors were too small.

## Live altimeters

The altitude was in every frame already, so it costs no bytes: a stake levels a link anew when either end's code changes. A real stake whose altimeter is silent keeps off the air,
because its peers cannot tell a stale altitude from a fresh one.
