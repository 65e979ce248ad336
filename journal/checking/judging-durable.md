# Judging durable when ends drift apart

## Problem

0.6.0 excused any reading whose ends lost their disks less than 50 connected rounds apart. Two stakes that have drifted out
of range are never connected again, so `drifted-apart` lost 12 readings to wipes nine days apart, and passed. The same
record is now a breach of 12.

## What is counted

Two counts run between each pair of losses. The link's own rounds say whether the ends could have refilled each other; if
they could, a copy on a third stake does not excuse them. The second adds, after a day out of reach, the rounds in which the
end that lasted had any live link. Only that one exempts, and never a collected reading.

Stepping through every round for every link would take 172,800 steps for a season. Each link is instead walked in
doubling strides until it has its 50, which most have at once, and backwards until its last live round.

## Readings in use

"A reading that an estimate uses is acknowledged within 30 connected rounds" went unchecked, as use was not recorded.

| option | trouble |
| --- | --- |
| take every reading as in use from its own time | a normal point is dated up to a day before it exists, and a stake on a scarce radio uses a reading only once it is answered: both would be false breaches |
| **stakes report use, in `used/`** | a row for each reading, and it trusts the stake to report |

My first version named 40 readings as late in a run whose hosts had skipped 36 rounds or more while they compiled. No fault
declares such rounds, so a round now counts here only if both ends published in it.

Likewise single results are not recorded, so "each result goes into one reading at most" is checked only in sum: a stake's
readings cannot count more results than it began exchanges.

## Every clause

`check` names these in a breach. It prints as unchecked a missing machine's stakes, rounds not yet run, and coverage and error
where the truth is unknown. `icestake.record.alarms.standing_alarms` gives the alarms that stand.

| promise | clause | broken when |
| --- | --- | --- |
| honest | `coverage` | a round's coverage is under 90% |
| | `misleading` | over 0.1% of a round's stakes, and more than one, are misleading |
| | `misleading_for_long` | a stake is misleading for 11 rounds running |
| | `group_coverage`, `group_last_coverage` | a group or selection of 30 stakes or more has under 90%, over the run or its last 30 rounds |
| | `form` | an estimate is not finite, has a negative size or growth, or not 1 to 8 ellipses |
| budget | `budget` | a stake passes the budget in some 3,600 s |
| durable | `lost`, `value`, `twice` | an end lacks an acknowledged reading without [excuse](../../docs/promises.md#durable), has another value, or holds it twice |
| | `late` | a reading in use is unacknowledged after 30 connected rounds |
| | `interval`, `one_for_one`, `counted_twice` | normal points overlap, span over a day, merge submitted or replayed readings, or outnumber the exchanges |
| widening | `containment`, `growth`, `age` | without new evidence, a region does not contain the one before (to 1 µm), growth is under a tenth of the speed bound, or `age_s` stops counting (to 0.01 s) |
| | `box` | the first region after an empty or old disk does not cover the survey box |
| | `partition` | from 30 rounds into a partition without GPS, its median reach does not grow over 10 rounds |
| | `epoch` | an epoch falls |
| recovery | `recovery` | no 10 rounds running, starting within 50 of an episode's end, match the 10 before it |

- A moved stake is excused from the two limits on misleading, and counted, until two rounds after its restart. If it was
  moved while running, that lasts for 30 rounds in which some neighbour could be ranged.
- A stake has no new evidence while silenced, at its first wake after a restart or pause, and then while its age counts on.
- To match, coverage is at least 90% and at most 3 points lower, median error at most 10% or 0.1 m higher, and median reach
  at most 25% higher. That holds for all stakes planted before and not struck by an endless fault, and for the episode's own
  if 30 or more. An episode without 10 rounds before it and 60 fault-free rounds after is unchecked.
- That readings delivered twice give the same estimates takes a second run, and is not checked here.

Real times are inexact. So a silence binds from a stake's second wake in it, a crash or pause
is placed by the gap in its estimates, and a late machine's lag, up to 12 rounds, is taken off the end.

`real faults` counts real drops and late rounds, and `simulated loss` the frames that the link emulators dropped.
