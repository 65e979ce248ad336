# Ice that sinks where it lies

Entry: W40

This monitor has since been [replaced by an allowance that needs no state](live-altimeters-by-default.md).

**Found by** an independent tester (a model). With fixed altitudes, ice that sinks changes the slant ranges and no height, so the mesh has it stretch. The [allowance for travel](stale-altitudes.md) holds a sixth of that.
A slope that sinks sideways feigns shear in the same way, and a bowl pushes its rim outwards.

| option | |
| --- | --- |
| A sinking rate in the data sheet | Its default would be a guess, or the speed bound, which closes still ice in days. Not built. |
| All motion against the nearest anchor | It closes shear that the receivers confirm. Not built. |
| Sum the velocity against the anchors' | Priors shrink both velocities, and that bias would add up. Not built. |
| **The distance from the stake's displacement to the hull of its anchors'** | Chosen. All but 1 m of it is added to both semi-axes: it is the error itself, so quadrature would not hold it. |

Jumps that no ice could make are left out, and so is the settling of a vague first place. The sums are on disk, and a new disk takes its neighbours' figure.

40 stakes for 15 days, five receivers at one end, sinking by up to 2 m a day:

| ground | worst coverage, before | after | worst usable error, before | after |
| --- | --- | --- | --- | --- |
| the far end sinks | 0.85 | 1.0 (2 seeds) | 5.6 m | 3.7 m |
| it sinks across the slope | 0.85 | 1.0 (2 other seeds) | 5.0 m | 4.2 m |
| a bowl | 0.88 | 1.0 | 10.2 m | 4.2 m |
| it rises (2 seeds); or sinks while it flows, before a wipe, or in an outage of GPS | not run | 1.0 | | 4.2 m |

The run with the outage misses `recovery`, since its error goes on growing. On five sound surveys (still, stretching, shearing, with a wrong receiver, and with wrong radios) the open share moved by 0.002 at most.
On `frostmark-small`, run for 480 rounds, it adds 0.01 m to the mean region and closes under 0.0001.
Ground that really moves 3 or 4 m outside its anchors' range of motion does close. A receiver on it, or live altimeters, keep it open.

**That is a loss.** A block that really slips by 10 m against every receiver used to reopen, and now stays closed. Its test keeps every assertion of safety, and its reopening is a strict expected failure.
With live altimeters the same survey reopens and recovers, which is now tested too. That block comes 8 or 9 m nearer to some anchors, which sinking could feign only on a steep slope.
But a beacon has no altitude, so a stake does not know that slope. And a real approach does not show that the rest of the motion is real. So nothing was built on it.

**Limits of any design that opens still ice.** Ice that sinks while it contracts by just as much, so that no slant range changes, gives the inputs of still ice.
So does ice that sank before every disk of a district was lost: its inputs are those of stakes that were planted further apart.

**Left.** Receivers on both the sunk and the sound part disagree with the ranges, so they are named and the survey closes, as before.

**Tests.** `test_regions_hold_the_tilt_of_ice_that_sinks_where_it_lies`.
