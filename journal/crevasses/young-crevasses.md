# Scoring the inventory, and finding young crevasses

## Method

A scenario [states its crevasses](../../docs/scenarios.md#crevasse). Their shape is not the ellipse that the search fits. `python -m benchmarks.field_seasons score` draws months of 1,500 stakes 45 m apart,
with storms, speed-ups, deaths, three crews that each replant ten stakes by about 2.5 m, and four crevasses. Half are 150 m long, and a third open from day 0. None is at a margin.
The ice is a made-up valley, or a piece of the Aletsch (`--data`). Readings are staged as daily means. A crevasse is in time if it is listed when asked, 10 days after it began at 2 cm a day, or 4 at 5.

| seasons | in time | limit | by day 30 | widths inside | rates inside | false, a km² and month |
| --- | --- | --- | --- | --- | --- | --- |
| target | 90% | | | 90% | 90% | 0.15 |
| valleys, tuning seeds 1 to 8, before | 16 of 32 | 31 | 31 | 86% | 85% | 0.19 |
| Aletsch, tuning seeds 1 to 8, before | 11 of 32 | 32 | 22 | 72% | 72% | 0.20 |
| **valleys, fresh seeds 301 to 312** | 31 of 48 | 46.5 | 47 | 95% | 95% | 0.13 |
| the same, with a second pass for new holes | 33 of 48 | 46.5 | 47 | 93% | 95% | 0.18 |
| **Aletsch, fresh seeds 301 to 308,** only run with that pass | 21 of 32 | 31 | 29 | 91% | 89% | 0.27 |

The false rates rest on five to seven lines each. In the fresh valleys, 22 of 27 that began later were in time, and 9 of 21 that opened from day 0. **So the target is missed, and mostly not for noise:**
with no earlier rates the flow must be fitted, which took a third or more of the signal at the true lines. Seeds 101 to 112, before the last change below, gave 39 of 48 at 0.30 false.

Only one season of real stakes was run (`--seed 201 --stakes 250 --days 18 --crevasses 1 --round-s 3600`). Its crevasse, of 150 m and 5 cm a day, **was not listed** at 0.66 m wide, though its ground was closed for other reasons.
At the true line it had 0.8 of what the test against rough flow asks.

## The limit

A link gives 10.8 results a day of 0.2 m, so its slope over T days is good to 0.2 √(12 / 10.8 T³): 6.7 mm a day in ten days, and 32 mm in three and a half. About 17 links cross 150 m, each with 0.4 of the
squared signal. The benchmark's `limit` is for a test at 4.5 errors that is told the line, the start and the flow, and must only find each link's bias.

- **5 cm a day, 150 m, from day 0** is 4.5 errors on day 4, so half are out of any search's reach. The search needs about 6.
- **2 cm a day, 150 m, on the Aletsch** is limited by the ice. At the true line, with the flow fitted, four that began by day 6 stood at 2.9 to 4.1 errors, where false lines reach 5 to 6.
  One that began on day 17 stood at 10, because its links' earlier rates show the flow.

`plan` quotes the rate that reaches 9.5 errors of that ideal test. In the tuning seasons, first-day crevasses at 8.2 and over were found, and those under 5 were not.

## Changes

| change | on the tuning seasons |
| --- | --- |
| rates since four days ago, and their gain on the earlier rate, for four and ten days. A gain has no steady flow in it | 35 of 56 in time, from about 42% |
| a matched filter proposes 864 short cracks in each window; one that passes the test against rough flow at 4.4 errors is listed | 45 of 56, before the last change |
| a crevasse's rate is that since a change of pace, if its links show one | rates inside their intervals: 81% to 95% in valleys |
| a faint sighting's interval reaches up to 50% further out | widths inside: 89% to 94% in valleys with a flat 20%, which was too wide for clear ones |
| more is asked of the filter's longer cracks, and at margins | they had been 5 of 12 false ones |

## What failed

- **A second pass for new holes,** without the links to those already found, halved the replantings that went unrecognised; half of the false crevasses lie at those. But one test's interval then missed its width, and fresh seasons had no fewer false ones. It was left out.
- **Redrawing each short crack before testing it** found no more at the same rate of false ones, and doubles the fits.
- **Not counting smooth flow as rough** found all 32 in the valleys, with 55 false ones. An earlier entry had said so.
- **The filter on slopes over 20 and 40 days** found mostly new holes.
- **A line with one kink, through 20 earlier days,** gave 6 cm a day for a crevasse that had stopped closing 15 days before. The earlier rate now starts at the link's last change of pace.
- **Joining the new rates' pieces with the old** drew long lines through bands. They are now tried afterwards, where nothing has been found.
