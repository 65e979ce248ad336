# The receivers' shared error moved the whole survey

**Problem.** A full `frostmark-field` (seed 614093) broke `recovery`. Its median error rose from 0.70 m in round 115 to 0.96 at the end, mostly outside the storm.

**Cause.** Its receivers share an error of 0.3 m on each axis, which fades over three hours. On this seed that was near zero before the storm, and 2.5 deviations after it.
[The ideal observer](../checking/recovery-floor.md) solves the whole survey centrally, with exact ranges but for their bias, and no storm. It breaks the promise by more than the stakes did.

| round | 115 | 200 | 300 | 380 | 420 | 480 |
| --- | --- | --- | --- | --- | --- | --- |
| the observer's mean offset (m) | 0.11 | 0.22 | 0.48 | 0.52 | 0.75 | 0.66 |
| its median error about that offset | 0.42 | 0.43 | 0.43 | 0.43 | 0.43 | 0.44 |
| its median error, against a limit of 0.53 | 0.43 | 0.47 | 0.63 | 0.63 | 0.83 | 0.75 |
| the stakes', against 0.80 | 0.70 | 0.76 | 0.91 | | 0.89 | 0.96 |
| the stakes' first figure, with the observer's rise added in quadrature | 0.70 | 0.73 | 0.84 | 0.84 | 1.00 | 0.93 |

So the offset explains the rise to within 0.1 m, and round 300 was in the storm. The stakes' record was no longer there, so I could not subtract their own mean offset.

**What a stake could do.** An error that all receivers share cannot be told from a motion of all the ice, and the flow is unknown. Averaging for longer gains next to nothing in eight hours, and nor does pooling the receivers.
Only a receiver on rock, or corrections from one, would show it. Regions already hold three deviations of it, and coverage was 99.9% at worst.

**How often.** I interpolated the receivers' filtered errors over the survey on twelve seeds, with no mesh. The least median error in the hour after the storm exceeded that before it by 0.1 m or more on three, this one among them.
The mesh's own error dilutes that, so I expect about one full run in six to miss, whatever the stakes do. That is an estimate. The earlier miss, on seed 94301, is not explained by this: there the rise was 0.01 m.

**Decision.** No change, to the stake or to the promise.
