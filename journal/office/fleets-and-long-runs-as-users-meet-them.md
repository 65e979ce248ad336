# A fleet and a long run, as their users meet them

An independent tester (a model) went from `plan` to 20 real stakes and a real handheld under `air`, at 40 times real time, and then stopped and checked long sims.

## A notice could end a fleet

`settings` checked a change by loading one stake's file with it. A notice reaches every stake, and only another notice can undo it, so that was too little.

- `release=0.9`, typed as a setting, was signed as a number. A stake crashed on it at each boot, before it opened its radio.
- A dropped zero in the budget left no bytes for the correction. On 42 simulated stakes, a notice reached all in 8 rounds at 9,000 bytes an hour, with or without collisions, in 78 at 3,000 and in 172 at 1,500.
  At 900 it reached 11 in 300 rounds. A change that leaves under 20 bytes a round is now refused.
- A speed bound under the planned ice's speed was signed, and so were frames that a gateway refuses.

Each other key was tried at 0, 1 and up to a thousand times its default, on four stakes for 40 rounds. None crashed one.

## A change closes the ground for longer than 20 rounds

Under 90% of the stakes were usable for 26 rounds in the sim (42 stakes, three seeds), and for 30 to 38 among 20 real processes. Among 36 with collisions and a secret, it was over 44. Handhelds were blank for 73 to 109 rounds.
A power cut with unchanged settings also takes 26, so keeping the checkpoint would gain nothing.
About four of the real rounds went on loading the kernels again, which is now left out. The rest needs stakes that take new settings without restarting. It is an expected failure.

`--status` also named neighbours as differing for what they had said before the change. It now goes only by what they have said since.

## One warning hid the next

A handheld named only the worst kind of ground within 50 m, and speaks when that changes. So a team that drove along rock was not told of uncertain ground, even once it stood on it, nor of a second crevasse beside a first. It now names each.

## Long runs

- When one worker's checkpoint did not fit, the others' stayed, and more came every five minutes. A manifest that did not fit ended the run without its disks.
- A `check` that was killed left its workers waiting for ever. One whose worker was killed ended with a traceback and the exit code of a broken promise.
- `open_run(max_slope_deg=10)` was passed over on a run without elevations, where `route` refuses it.

## What held

- A gap of 2.5 m was barred on the real handheld 12 rounds after it opened, with both warnings. The alarms outlasted a change of settings and two wiped disks.
- A sim of 3,000 rounds with ten faults, a gateway and a handheld was stopped or killed again and again, also while it saved. It ended with every row of one that was not.
- 80 records were spoiled at random across the edges of spans of 1 to 104 rounds. The streaming `check`, on one worker and on three, gave the counts and figures of the one before it.
