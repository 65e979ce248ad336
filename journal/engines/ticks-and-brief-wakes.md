# Ticks, meetings and brief wakes

## Problem

On batteries a frame was heard only in the common window, so news took a round for each hop: 4 km/h, where a team drives at 30. The relay was switched off there.
A sweep also needs each stake to speak at an instant that follows from its distance, and every wake ran the whole stake at a time that the timetable chose.
[The manual](../../docs/schedule.md#meetings-and-ticks) says what was built.

## Choices

- **Two lists of patterns, and not one period.** With one period for `rouse_s`, a frame that calls the survey would wake the stake at the next tick, where it cannot answer, and again in the window.
  So `Sleep` has `tick_on` beside `wake_on`. A real radio's `SLEEP` line is unchanged. It calls the computer at once for an urgent frame, and the computer dozes again until the tick. That second resumption is not in the emulator's account.
- **A brief wake is an appointment with nobody.** Appointments already set the survey's frames aside, so meetings use the same path, and only the services run.
- **The relay has frames of its own,** of 21 bytes and no sender, against 29. A tick has room for 185 bytes from all neighbours together, and a handheld is no stake.
- **A serial in the frame's head.** A radio can only match bytes, so every copy of a flooded item would wake it: about eight times for one call, by estimate. Three patterns say "the serial's low bits differ from mine". A call now costs 1.2 wakes.
- **The old path between wakes stays** for a stake on mains that leaves its next wake to the engine. It has no `Sleep` to carry patterns.

Ticks cost every stake 1.6 mW, as the model said. In the test, an item reaches all of 36 sleeping stakes within two rounds, and the median meeting is kept to under 0.1 s.

## What broke

- **Cut links stayed cut.** Any brief wake told `UnrangedLinks` that the stake has appointments, on mains too. It then retried a cut link once in 30 rounds, and not in a burst. A brief wake with no link to range now leaves the links alone.
- **A wake came late, and broke `honest`.** The sim moves a wake whose time has passed into the present step. A frame that was noticed late so put off a wake that was due earlier in that step.
- **A tick just before an appointment was taken for it,** and would have ranged a radio that was still off. I found that by reading.

**Tests.** `tests/stake/flood/test_ticks.py`, `test_flood.py`, and `test_an_urgent_frame_wakes_a_stake_at_the_next_tick` for a real stake.
