# Ground stayed clear until a detector recognised a crevasse

Entry: W5, W15

**The problem.** The central map barred what the inventory listed, and links under a standing alarm. Each search knows some shapes, and
an alarm goes with its stake's disk. So the gap behind a small slab, or a narrow one along two rows, was clear again after a wipe.

**How it was measured.** 32 simulated surveys of 20 or 70 stakes, 48 to 58 m apart, with a gap at a random time, and every disk wiped 3.5 hours later.
A run fails if any of the true line is clear two hours after the wipe.

| gap, 8 runs each | 0.8.0 | today's inventory alone | with steps | with kept alarms | with both | both, and nothing listed |
| --- | --- | --- | --- | --- | --- | --- |
| 1.5 to 4.5 m along two rows | 7 | 0 | 0 | 0 | 0 | 0 |
| behind one row that slid 2 to 20 m | 3 | 0 | 0 | 0 | 0 | 0 |
| behind a block of three by three | 5 | 2 | 1 | 0 | 0 | 0 |
| two of 1.5 to 4.5 m, a row apart | 6 | 0 | 0 | 0 | 0 | 0 |

The inventory learnt to list most of these at the same time. The last column is the point: the ground closes without it. A gap that opens 1.5 m
and slips 2.5 m was barred in 8 of 8 further runs.

## What bars

- **A step** (`stepped.py`): a change of five times the noise beyond what flow explains, which a second reading or a neighbouring link confirms. Flow is the speed
  bound at first, and three times the link's own trend once it has one; otherwise daily means would hide steps of 6 m.
- **An alarm that nobody took back** (`unanswered.py`). The record clears a wiped stake's alarms with the same row as a real withdrawal. A stake has no place in
  the first wake of a life, so a withdrawal counts only if it had one. That works on old records too.
- **A waypoint** (`waypoints.py`), for a stake that was never heard. It is widened by how far the neighbours were found from theirs, which measures both the flow and the
  crew's aim. The waypoints are the scenario's `x, y`; its velocities and faults are not read.

All of them ride with the ice by the crevasses' own [drift](a-bar-is-swept-to-the-speed-bound.md).

## What failed on the way

- A gap of 2 m along two rows left 18 m clear, where slanting links stepped by under 1.5 m. Steps of 3.5 sigmas now count if a chain of others at the same time joins them to a clear one.
  Without the same time, noise would join half of a season's links.
- A stepped link that crossed a listed line was left to that crevasse. In one run the crevasse's bar missed 5 m. Now the bar must cover the link.
- A link was back when it had its old length. A crew that resets both stakes to their grid does that with the gap still open. A return now does not count if both outran the ice.
- Believing no withdrawal at all needs no test of wakes. It was not built: a link's next reading may be a day's mean, so a storm's rim would stay closed for a day.
- Links that only shorten bar nothing, or every radio that came right would close ground for good.

## Cost

Hectares clear, as the mean of ten times and three seeds, on the same records of 168 stakes, with no crevasse listed:

| survey | 0.8.0 | now |
| --- | --- | --- |
| calm | 33.5 | 33.5 |
| 40 to 60% loss | 33.2 | 33.2 |
| stakes 68 m apart | 40.9 | 40.9 |
| hourly rounds for 20 days, shear of 0.002 a day | 33.5 | 33.5 |
| a field log, twice a day | 32.4 | 32.4 |
| noise 1.5 times the data sheet's, 3% glitches | 30.1 | 30.9 |

A storm, a surge, and a wipe followed by a partition were equal to 0.1 ha too. The gain with noise is from false `opening` alarms, whose bars now cover the
middle half of a link, like all others. With 2% of 20,000 staged stakes never heard, waypoints leave 3,946 ha clear where the guess by gaps left 3,831.

The real cost is a stake that is replanted, or whose radio begins to read long: 1.5 to 2 ha close until a crew [inspects](inspections.md) them. A one-stake slab gives the same readings.

## What remains

A stake with no `x, y` that was never heard can stand on clear ground. Put it anywhere, and the record is the same.
A step of under about 1 m is left to the searches and the stakes' alarms.

**Tests.** `tests/field/zones/test_bars.py`, and `test_such_gaps_stay_closed_when_no_alarm_stands_any_more`.
