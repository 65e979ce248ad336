# False `opening` alarms piled up on real velocities

**Found by** an independent tester (a model). On 300 stakes at the Aletsch's Konkordiaplatz, with no fault, 30 stakes were named by day 30.

## How we knew

`python -m benchmarks.false_openings RUN` puts a record's readings through the stakes' own `CrackWatch`. On that layout's real readings it gave the first alarm
on day 28, against the tester's day 25, and 19% of the stakes under bars by day 40. Staged pieces of the same glacier were worse: up to 54% after 60 days.

## Causes

1. **A band passed for a crack.** Ice that begins to stretch some way to one side gives a stake the same pattern as a jump, except that the rate grows with the link's reach.
   The fit had no such account to prefer, and was tried 700 times in two months.
2. **One alarm spread.** Beside an open link, a stake needed only that some links stretch while half hold. Even stretching along one axis does that. It made three in four false links.
3. **The latest rate had the wrong error.** It came from the link's Kalman filter, and was given a straight line's error. One stake saw 27 ± 1.2 cm a day on ice that moved at 9.

## Options

Links' rates were recorded once, and each rule was run over them: nine pieces of 300 stakes with no crevasse, and 18 crevasses of 5 cm a day. Several of those are
under the stakes' floor of 5% of the ice's speed, and only noise ever raised them. The margin is what a jump must explain beyond the best band, in variances.

| rule | sound stakes under bars, at the end | crevasses' length barred on day 8 | on day 14 |
| --- | --- | --- | --- |
| as it was | 22% | 31% | 51% |
| following needs little strain on the far side | 19% | 30% | 51% |
| that, and both ends must find every slow crack | 4.3% | 7% | 29% |
| that, and margins of 0 alone and 0 beside an open link | 16% | 28% | 51% |
| that, and margins of 3 and 2 | 7.8% | 22% | 47% |
| margins of 3 and 2, and the filter's own error | 1.0% | 6% | 30% |
| margins of 3 and 2, a straight line for the latest rate, and a memory of 12 days | 3.5% | 14% | 39% |

Asking both ends was the first guess, and loses most. We took the straight line, the old memory of five days, and margins of 4 and 2.
The new tests apply only to a stake with eight links or more, none of which changes by 15 cm a day. Fewer links cannot tell a band from a jump, so there the ground still closes.

## Result

By the benchmark, on day 60. The first two rows were tuned on.

| | before | after |
| --- | --- | --- |
| Konkordiaplatz (day 40) | 19% | 0 |
| two of the three worst staged pieces | 26%, 54% | 2.7%, 6.3% |
| eight fresh pieces | | 0 in five, 1.0%, 7.7% and 10.3%: 2.4% in all |

Real stakes on Konkordiaplatz, with hourly rounds and a bound of 1 m a day as the tester had, now raise none in 60 days, and their clear share is 0.996.

The target was under 2%. The price is time. One stake with twelve links and daily means, the median of 40 draws:

| a crack of, cm a day | 3 | 5 | 10 | 20 |
| --- | --- | --- | --- | --- |
| days to the alarm, before | 13 | 6.5 | 4 | 2 |
| after | 15 | 10 | 5 | 3 |

So a slow crack is about 0.5 m wide when a handheld bars it, and was 0.4 m. Larger margins would close less ground, and let it grow wider.

## Still open

- A false alarm is never taken back, since its links do grow. Beside one, ice that stretches three times as fast on one side as on the other still raised it in 15 of 20 draws.
- `frostmark` ends with about four false links. Their rates are far too noisy for these rules. In each, a single result after the storm read 0.2 to 0.4 m short and the next mean 0.2 to 0.5 m long, which suggests a step.
  They do not explain why its clear share is below its open share: the ground under a silent stake [is never clear](../routes/uncertain-zones.md#silent-stakes-that-are-still-usable), and a fifth of the stakes are silent for half of the run.

**Tests.** `tests/stake/hazard_map/test_rough_ice.py`. Its band and its even stretching each raised the alarm in 20 of 20 draws before, and in none now.
