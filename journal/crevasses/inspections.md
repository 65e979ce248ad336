# What an inspection lifts

Bars that [close on evidence](close-on-evidence.md) need a way to end when the evidence was a replanting or a radio. An inspection is the only thing that opens ground on someone's word, so each choice errs towards closing.

| question | choice | the other way |
| --- | --- | --- |
| Where is it kept? | One synced file in each folder, named by its checksum | A table needs the host's writer, and a finished run has none. A set of files has no order and no lock, and any copy is enough |
| A damaged file? | It lifts nothing, and is named | Refusing would stop every route, for a fault that can only close ground |
| Which shapes? | Valid polygons | `--avoid` takes a track for all that it goes round. A lap round a crevasse would have cleared the crevasse |
| Ice or coordinates? | The area rides with the ice, less any doubt | Ice from upstream would flow into a fixed area unseen. Shrinking at the speed bound takes 90 m a side in a month |
| What is newer evidence? | Each bar has the time of its newest, and its links may not have grown since | One test for the whole area would let shear end the inspection of a dead stake |

Growth is the mean of a link's three newest readings against the three before the visit. The first version took those three blindly. Where a reading had been missed, one was from before the gap opened, and a still gap
seemed to grow by a metre. Readings a step away from the newest are now left out.

A crew that replants and inspects at once may see the bar return: the links are read later, and that step is newer than the visit. It could have been a gap. Inspect after the next readings, two hours by default.

**Tests.** `tests/field/zones/test_inspections.py`. On 40 running processes, a route that a 6 m gap had blocked was given after `inspect`.
