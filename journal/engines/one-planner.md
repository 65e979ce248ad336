# One planner chooses every wake

**Problem.** `Stake`, `Incarnation`, `Gear` and `Timetable` each chose part of the next wake. A new feature had to add its due time to one of three `min` calls, and its frames to a chain of `wake_on` tuples. `incarnation.py` had 505 lines, and joined 41 modules.

**Decision.** Parts post demands on one agenda, by name, and the planner alone turns them into a sleep and into the effort of a wake. The budget reads the same agenda for [bytes](../radio/one-table-of-priorities.md).

| option | |
| --- | --- |
| The planner polls each service's `demands()` in every wake | Not built. An idle service would cost a call in each wake, and a sentry could not know the next deadline without the services. |
| A heap of deadlines | Not built. About ten demands stand at a time, and most are replaced in each full wake. |
| **A dictionary of standing demands** | Chosen. |

The incarnation's three jobs moved to `services/`: the locator, the link watch and the bookkeeper.

## How the move was checked

`python -m benchmarks.same_record` runs seven surveys of 25 stakes on two trees, and compares a checksum of every call's result. It takes about a minute on four cores.
Its first run found one difference, in round 71 on batteries. A sleep after an appointment counts its rounds from the last other wake, and I had counted them from the appointment.
With that mended, the four surveys that I ran again were the same in all 34,819 calls. The other three had not differed.

## What it did not do

- **It added 289 lines, and the table of priorities took away 81.** The aim was 700 fewer. The logic of wakes was scattered, but little of it was written twice, and each new module brings its imports and constructor. `incarnation.py` fell to about 380 lines.
- **`Gear` lost its state, but not its rule.** The wave of beats and pulses is now `Beat`. It still counts rounds, and its next beat reaches the agenda through the incarnation.
- The map and the uplink still compute their due times in each wake, and the stake posts those for them. Their replacements should post a demand only when it changes.
- Appointments do not go by the agenda. The timetable asks the ranger for its links, since it must weigh each against that neighbour's windows. Frames are still filled by each service, within its limit.
