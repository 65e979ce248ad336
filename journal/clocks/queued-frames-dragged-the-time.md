# A radio's queue dragged the survey's time

Entry: T13

**Found by** an independent tester (a model). With radios that send a frame 30 s after they get it, as the protocol allows, the
survey's time lost 40 minutes a day, and every right clock had an alarm.

**Cause.** A queued frame makes its sender look slow. Every stake saw all the others as slow and slewed back, every 16 rounds, for ever.

**Fix.** One stake cannot tell "I am 30 s ahead" from "frames take 30 s". Two can: with a queue, each sees the other behind. So a stake
that finds the median up to 60 s behind first says so, in a time section of one byte, and slews only if under a quarter of the
lagging neighbours say the same (`stake/clock/slew.py`).

| also considered | why not |
|---|---|
| add 60 s to a real stake's `jitter_s` | the tolerance would grow from 76 to 191 s, and the ledger's timers with it |
| never slew further than the tolerance from the stake's own clock | real clocks drift further than that in a season |
| count every neighbour that says so, lagging or not | tried. With clocks that drift by 3,000 ppm the faster half all said so, blocked each other, and ended in an election |
| say so only beyond the deadband | tried. A tester's radios held frames for a random 0 to 38 s; stakes just inside it stopped echoing, and the time lost 3 minutes a day. A lag of 0.4 of the deadband is now said |

**Cost.** Nothing while clocks agree and radios do not queue. With a queue, a short frame every four rounds.

**Tests:** `test_radios_that_queue_their_frames_do_not_drag_the_time` and the one after it in `tests/stake/test_clock.py`.
