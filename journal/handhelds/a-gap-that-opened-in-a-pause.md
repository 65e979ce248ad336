# Gaps that opened while nobody could say so

## While the stakes were off

**Found by** an independent tester (a model). A link was allowed 0.6 m of shear for each day without readings, up to 10 m. So a short gap of under 10 m from an outage stayed clear.

**Options.** A link's own trend would do for a month, given ten days of readings before it, but not for a winter: its error is 0.011 m a day. Barring every link that changed by a metre would close all shearing ice each spring.
Kept: `field/links/pauses.py` fits an even strain to the 40 nearest links that span the same pause, with Cauchy weights. What that leaves is a step if it is over 1 m plus three quarters of the strain's own effect.
The three quarters is my first guess at how uneven sound ice is, and was not tuned.

400 staged stakes with about 2,080 links, one seed a cell. A block of three by three slides during the pause. The figures are links across the gap that are barred, before and now:

| ice | pause, days | false, with no gap | 2 m | 3 m | 6 m |
| --- | --- | --- | --- | --- | --- |
| still | 30 | 0, 0 | 0, 28 | 0, 18 | 0, 31 |
| still | 150 | 0, 0 | 0, 11 | 0, 26 | 0, 39 |
| a valley's profile, 0.25 m a day | 150 | 0, 0 | 0, 12 | 0, 19 | 0, 35 |
| even shear of 0.001 a day | 30 | 0, 0 | 0, 14 | 0, 7 | 0, 28 |
| the same | 150 | 2, 2 | 0, 0 | 0, 0 | 0, 7 |
| that shear, reversing every 300 m | 30 | 0, 0 | 0, 22 | 0, 9 | 0, 30 |
| the same | 150 | 1, 26 | 0, 0 | 0, 0 | 0, 12 |

**What remains.** Where ice has strained by 15%, sound links changed by 6 m, and a gap of 3 m is lost among them. Stakes that were put in new holes meanwhile, each a different way, are barred like any that are replanted.

## While the far bank fell silent

A `cut` counted only if its far end still had evidence, so that a storm barred nothing. But a gap that silences its far bank leaves the same record as a storm. Every `cut` now bars its link.
So a storm's rim is closed from 10 to 30 rounds in, about 70 m wide, and no route leads into the storm. Its inside stays clear.

**Tests.** The last two in `tests/field/zones/test_bars.py`.
