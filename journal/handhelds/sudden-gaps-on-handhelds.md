# A gap that opened at once never reached a handheld

Entry: G3

**Found by** an independent tester (a model). Half of 96 stakes slipped 10 m east. Five hours later no stake had raised `opening`,
and a handheld routed over the gap. A gap of 3 m was barred two hours late, and 29 of its 32 alarms then cleared.

**Cause.** Stakes looked only at rates, every two hours, and both of a link's filters take a step out of the rate. A stake
beside a wide gap may also decide that it was moved, and drop the readings from before it.

**Fix.** `hazard_map/history.py` gets every reading, moved or not, and notes each step: two readings, or one mean, 3 sigmas off the
trend. `hazard_map/tears.py` counts the stake's links at once. It uses no places, since the gap has just upset them. Links that grew
while others held are a gap, and so is one that grew while two went out of range. The alarm [stays until the gap closes](crevasses-across-restarts.md).

The tester's layout in the simulator, one seed each:

| gap | first alarm, minutes | last round after it with any of the gap clear |
| --- | --- | --- |
| 1 m | 10 | 15 |
| 1.5 m | 8 | 10 |
| 3 m | 7 | 13 |
| 10 m | 16 | 9 |
| 25 m | 13 | 13 |
| 40 m | 13 | 13 |
| 6 m, and 10 m of slip | 15 | 16 |
| 8 m, while one side is off for 15 minutes | 23 | 16 |

**Wrong turns.**

- One stake moved by 2 m raised three alarms, since its oblique links seemed to hold. Under 3 m, no link may have shrunk.
- A link with one reading was not allowed a step, so it counted as holding, and stakes replanted in round 19 raised alarms (campaign seed 212).
- A link that had closed was raised again whenever its young rate was 2 sigmas high. A step is now raised on its range alone.

**Tests.** `tests/stake/hazard_map/test_cracks.py` and `test_tears.py`.

**Cost.** Stakes that are replanted together cannot be told from a gap. With one stake in ten moved 8 m the same way, nine
alarms stood, and the handheld showed 11.6 hectares of 15.8. A radio fault on a patch bars it until the ranges are back.
