# A lean in a silence

**Problem.** A stake that does not know its own heading stays put in a silence, and grows at the full speed bound. `frostmark`'s storm ends with regions of 5.5 m, which have been closed for 32 rounds. That is 0.013 of the open share.
[The anchors' heading was measured elsewhere](a-borrowed-heading.md), and after two hours a stake's own is off by 9 m a day at the median, on ice that flows at 12.

**Design.** A region that moves a distance d along a heading that is off by φ is nearer to the fastest ice by d cos φ. So even a heading that excludes no direction saves something.
The region keeps its published velocity for up to a metre, and earns as slack the mean of d cos φ less four of its deviations. Only the stake's own track earns anything, so a track that points elsewhere earns nothing.
That track never sets the direction, since its error is also the place's. There is no lean while the fixes leave a higher bound open.

## The options

I replayed each rule from the states of round 120 of `frostmark-district`, seed 1, for a silence of four hours in which the ice surges to the bound.
The hostile case turns all the ice by 90° or 135° from what the receivers show. Groups are the squares of 300 m, each at its worst instant, which is stricter than the promise.

| deviations kept | closed rounds of 240 | least coverage, turned by 90°; 135° | groups under 90% | the worst group |
| --- | --- | --- | --- | --- |
| no lean | 35.0 | 99.9%; 100% | 0; 0 | 97% |
| 2 | 11.9 | 96.7%; 97.1% | 11%; 13% | 56% |
| 3 | 15.5 | 98.2%; 98.7% | 9%; 2% | 70% |
| **4** | 19.0 | 99.2%; 99.5% | 2%; 2% | 81% |
| 3, with the track's deviation taken a third wider | 24.6 | 99.4%; 99.7% | 0; 0 | 91% |
| 2, with half of the saving | 21.3 | 97.2%; 97.5% | 9%; 9% | 58% |

Where the ice flows as the receivers show, every rule covers 98% of each group. Two deviations hold 95% of stakes, but a district shares one error of its heading and fails together.
Four leave about the share of failing groups that [the slack](slack-in-a-silence.md#in-a-large-survey) was fitted to, and gain 0.007 of the open share by this replay.

The prototype's replays on 0.10.0 (two cuts) ruled out the others:

| rule | closed rounds | least coverage: cuts; turned blocks |
| --- | --- | --- |
| own track, own direction | 8 and 31 | **89%**; 95% |
| the anchors' heading | 3 and 16 | 100%; **28%** |
| 0.3 m more slack | 15 and 18 | 100%; **86%** |

## A better heading: a wrong guess

I took most of the own track's error to be the receivers' noise, which their filters have already averaged. So I tried their velocity, plus the stake's drift against their tie points.

| estimate of the velocity | error in m a day: median; 90%; 99% |
| --- | --- |
| the stake's own track | 8.8; 18.4; 26 |
| the same from round 30 | 9.2; 17.0; 23 |
| the anchors' velocity alone, which is not the stake's | 3.9; 5.5; 7 |
| that, plus the drift in the mesh from round 15 | 8.1; 16.2; 25 |
| the same from round 60 | 6.8; 13.8; 22 |

The error is the mesh's own wander, of about 0.6 m in two hours. The fit claims 14.6 m a day on each axis and has 7.5, which bears out the factor of 2 that the lean takes off it. I did not check that factor in older surveys.

**Tests:** the lean's two in `tests/stake/publish/test_velocity.py`, and `test_slack_holds_a_surge_to_the_bound_that_a_storm_hides_and_outlasts_its_stake`.
