# A crevasse's width faded as readings grew

Entry: G1

**Found by** an independent tester (a model), with 80 real processes.

**How it showed.** A crevasse of 1 m that opened an hour after planting was listed as 0.84 m at 6 h and 0.29 m on day 3. After it had narrowed
to 0.8 m it was "closed, 0.00 m (0.00 to 0.00)", and the route crossed it.

**Cause.** A link's first length came from a line through up to three days of readings. The one or two from before the opening were outvoted,
and the test for a bent line looked at the mean misfit, which they hardly raise.

**Fix.** The readings nearest to the time are asked by themselves. If those of the links across lie together over 3 errors to one side of their
lines, they are the lengths. They are taken from the very nearest on, so links that were first read after the opening drop out.
The same holds for the newest length, and for each point of the history.

Shrinking the window until the nearest readings agreed was tried first. A line through three readings passes close to all of them, so it
stopped too early: 0.35 m (0.20 to 0.50) for 0.7 m.

That run also showed that a step of 0.7 m at 1.5 h was not listed until 53 h: a slope dilutes it, and the slope's lower bound had to pass 0.5 m.
The change from end to end of a link's newest two days is now searched too, and its best value must be 0.5 m.

| 96 stakes, sim | true width | before | now |
| --- | --- | --- | --- |
| opened at 1 h, on day 3 | 1.0 m | 0.30 (0.19 to 0.41) | 1.05 (0.85 to 1.25) |
| opened at 2 h, at 10 h | 10 m | 6.81 (4.25 to 9.37) | 9.88 (7.89 to 12.57) |

**Test.** `test_a_crevasse_from_the_first_hours_keeps_its_width`.

**Cost.** One more scan of each window.
