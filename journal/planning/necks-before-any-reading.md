# Necks are closed before any reading has come

Entry: R16, R20

**Problem.** [Ground on few links is closed](ground-on-few-links-is-closed.md) by its readings. So the office skipped that rule for two days, and a handheld had the bars only from the office. No test had opened a gap in a neck.
One now does, across three links between two districts on batteries. Both maps showed the neck, and a handheld still showed it after the gap had opened.

**A handheld.** `provision` judges the pairs of waypoints that are within range, and puts those bars into `ground.json`. They widen at the speed bound, like the office's. A host that has only part of a survey gives the same bars.
`provision` refuses weak districts, so these are in effect the necks of a fleet on batteries.

**The office** judges a stake's links twice in its first two days, and closes what either finds:

| links | why it is not enough alone |
| --- | --- |
| all pairs within range | An obstacle may block most of a joint. |
| those that it has read, and all pairs of a stake of which it has read none | If it has read the banks but not the neck, the survey falls into two pieces, and no neck is left to close. |

Readings alone were not tried: with none, they close nothing.

**Cost.** None, in 15 maps of 300 stakes on batteries (`python -m benchmarks.gateways batteries-small --seed 41`). A neck is now closed from the first hour, and not from the third day.

**Left.** Dead stakes and obstacles can leave a neck that the plan lacks. No stake can count a district's links, so a handheld has that one only from the office's file. A scenario's `[[handheld]]` has no file at all. That was wrong of necks, which [stakes now find](../handhelds/necks-by-radio.md).

**Tests.** `tests/office/test_necks.py`.
