# Live altimeters by default

Entry: R46

[Settled only in part](../checking/a-second-reading-of-the-tests-after-0.10.0.md#rows-that-are-not-wholly-settled): known-30

**Problem.** Fixed altitudes needed two monitors, one for [travel](stale-altitudes.md) and one for [sinking](ice-that-sinks.md). They had 251 lines, a record on the air and two slots on disk.
They closed every survey on a slope after 30 m of travel, and closed a block that had really slipped. Yet they missed a slab that tilts about its receivers, since no range or fix changes there.

| option | |
| --- | --- |
| Make altimeters live, and keep the monitors for fixed ones | The slab stays, and the code would serve only old fleets. |
| Delete them, and refuse fixed altitudes | A fleet that is already planted would be wrong in silence. |
| **Delete them, and allow for the tilt that ice at the speed bound could have made** | Chosen. It is one expression, d (sec a − 1) − 0.75 m, with d the bound times the survey's age. |

That allowance needs no state, so no outage, wipe or surge can hide anything from it. It passes the monitors' own surveys: the brink, the surge without fixes or before a wipe, and the slope that sinks by 2 m a day. It also passes the slab, and the slipped block now reopens.

It is a bound for stakes that follow a surface, and only a measured margin for ice that sinks where it lies. So a scenario whose stakes rise or sink by over a metre is refused with fixed altitudes, and so is a fleet whose stakes do at all.
Where a real fleet with fixed altitudes sinks faster than ice at the speed bound would on the steepest slope, nothing can notice.

**Cost.** With fixed altitudes, ground closes once ice at the bound could have gone 30 m, and no longer once the stake has. Under the default bound that is day 10, however slow the ice. `frostmark` keeps fixed altitudes, and by arithmetic its last regions gain 0.54 m in quadrature.

**Stored data keeps its meaning.** A run's copy of its scenario names only the keys that were given, and its digest must not change. So `run.json` notes the altimeters, and a run without that note had fixed ones.
A stake's file that does not name `terrain.altimeter` has a live one only if it names a port.

**A slip.** The emulator first read every altimeter at every wake, which the tests' scripted stakes could not take. It now reads none unless some stake rises or sinks.

**A wrong guess** was that live altimeters would end the false crevasses at brinks (R43). They do not: with 48 stakes at 2.9 m a day, one was listed from day 2.5.
The crevasse search reads slant ranges, and those really grow where ice keeps its horizontal speed over a brink. So that is ice which stretches between two rows, as in R39.

**Tests.** `test_changing_altitudes.py`, `test_fitness.py`, and `a_run_of_an_earlier_release_keeps_its_fixed_ones`.
