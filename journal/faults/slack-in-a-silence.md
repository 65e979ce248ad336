# Slack in a silence

**Problem.** A silent stake added the ice's worst move to a region that was already sized for a rare error. In `frostmark`'s storm the worst move is
25 m a day for 4 hours, or 4.17 m, so a region of 2.4 m closed after 2.4 hours. That cost about 0.04 of the open share.

**Design.** An estimate has `slack_m`, which the worst motion uses up before the region grows at more than a tenth of the bound.
It is in the row, and not a slower growth, so the last row of a stake that dies in the storm stays honest. (With a slower growth, such a run fell to 51% coverage.)
A fresh region spans at least 3 deviations every way. Motion has one direction, and a one-sided 95% needs 1.65 deviations, or about 1.8 with the edge's curvature.
So the slack is 0.4 of the shorter semi-axis. Regions with two lobes, or that hold a dispute between receivers, have none: their size is a bound, and no deviation.

**Which share.** 80 surveys of 150 stakes (seeds 500 to 579; 4 to 7 receivers; 14 or 22 m a day) were stopped in rounds 30, 60 and 120.
Every stake was then taken as silent, with the fastest ice at the bound, at the worst of five distances. That is the worst that the contract allows.

| share of the semi-axis | 0 to 0.3 | 0.4 | 0.5 | 0.6 |
| --- | --- | --- | --- | --- |
| mean coverage | 1.000 | 0.999 | 0.993 | 0.978 |
| of 240, under 90% | 0 | 0 | 2 | 14 |

**Gain.** On 1,500 stakes with 6 receivers and `frostmark`'s ice and storm, the storm closes 0.022 and 0.033 of 400 rounds' stake-rounds (seeds 1 and 2).
The slack was 0.9 and 1.1 m, which keeps those stakes open for 54 and 64 rounds more.

**What is left, and why.** The storm's stakes end at 0.6 b + 4.17 m, so only regions under 1.4 m stay open to its end.
A stake that knew its heading would need half of that growth. I guessed that its own track is better than the fit claims, since most of its error is fixed. It is not:
after two hours a line through its own positions is off by 10 to 14 m a day at the median, and by 29 at the worst 1%, on ice that flows at 13.
The receivers' heading was measured elsewhere ([a borrowed heading](a-borrowed-heading.md)). So two hours into a survey the full bound is needed.

**Two faults,** found by an independent tester (a model).
With any `clock_drift_ppm`, which plans set to 20, silent stakes broke `widening` in the round in which their slack ran out: 19 times among 24 stakes. The allowance for drift was both added to the region and taken from the slack,
so the row promised full growth while the stake still had slack to spend. Now half of it is taken from the slack instead of being added, and comes back as growth when the slack ends.
And the allowance for stale altitudes counted as slack, though it is a bound. The slack is now taken before it.

## In a large survey

I stopped a full `frostmark` (seed 93001, with a bias of 1.4) in rounds 30, 60, 120 and 480, and moved every stake 4.17 m along its flow, as a surge to the bound would. Cells are the share of compact groups under 90% coverage, in the worst of the four.

| what motion leaves of the median region | 1.33 m | 1.23 m | 1.13 m | 1.03 m | 0.92 m |
| --- | --- | --- | --- | --- | --- |
| groups of 30 | 1.0% | 2.1% | 3.7% | 7.2% | 11% |
| groups of 300 | 0 | 0.5% | 2.6% | 7.9% | 16% |
| groups of 2,000 | 0 | 0 | 0 | 7.1% | 20% |

Each 0.1 m is worth 0.0024 of the open share. I kept 1.33 m: with the bias at 2.4, that is a further slack of 0.17 of the bias. A small survey does not get it, since there one district is judged in every single round.

**The first rounds.** A fresh row moves at the receivers' velocity, and so grows at the bound plus that speed: 34.6 m a day at the median. It kept that for 17 rounds of a silence, which added 0.11 m.
It now does so only for as long as a sleep can last, and adds 0.04 m. With the slack above, the median region at the storm's end fell from 5.75 m in the full run to 5.53 and 5.59 m in two districts: about ten more open rounds.
