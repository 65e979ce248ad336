# Intervals for the client: strain, velocity, length and daily growth

A user of 0.10.0 had no strain, twelve undated rows for a crevasse's history, lengths with no interval (167 and 80 m for 213 and 177), and velocities of ±0.17 m a day whose median error was 0.02. The aim was that nine in ten intervals hold, and that none is wider than the data need.

## Strain

Links give it, and places only their directions. A link's bias drops out of its rate, while a place has half a metre of error. Each square of one radio range gets the even strain that fits the links whose middles lie in it, about 20.

- **A link's rate is the sum of its steps from reading to reading,** with the ends averaged over a tenth of its results each. A fitted line has less noise, but weighs the middle of the span most, so a speed-up makes it miss the mean. And one replanting of 2 m in 40 days would read as 0.4 a year, so steps over four errors and 1.5 times the link's own pace are left out.
- **The error is the links' own scatter about the fit,** so a square on a shear margin or a crevasse gets a wide interval by itself. Noise alone gives some shear, which is subtracted.
- The truth is the plane through the true motion of the square's stakes.

## Velocity

Staged seasons are useless here: their stakes keep one error, so any interval holds. So real stakes were run, in rounds of one or two hours.
In the first, regions reached 3.9 m and errors were 0.5 m on each axis, but an error changed by only 0.09 m in six hours and 0.17 m in eight days. The old interval took the two regions as independent, which is 15 times what 95% of those changes needed.

The interval now comes from how far a track wanders off a straight course, once the pace that all the ice shares is taken out.

| rule, on three runs and three spans each | hold | half-width over 20 days |
| --- | --- | --- |
| the two regions | not scored | about 0.27 m a day |
| 3.5 times the wandering on one axis, pooled with the median stake's | 85 to 99% | 0.030 |
| 3 times the wandering on both axes, and at least the median stake's (chosen) | 91 to 100% | 0.039 |

The first narrow rule assumed noise. Its misses were steps: a whole district's error shifted by a metre within a few days. A step in the middle of a track leaves only a quarter of itself in the residuals, hence the larger factor.
An error that grows steadily cannot be told from flow at all. Tracks of under eight places keep the old interval.

## Length

The listed line is the stretch that passed a test, not the gap. Every pair of tips along it and its continuation is now weighed by how well an elliptical gap between them explains the links' growth, under the same model of rough flow.
The likelihood is tempered, since a clear gap would otherwise be sure of a shape that is only nearly right. Two rules came from looking at results:

- A faint crevasse got 23 m (0 to 48), by fitting one stake's motion. Tips are now at least 0.6 of a long link apart, and a crevasse whose width may be none gets no length.
- A tip beyond the last stake has no upper bound. That is four in ten lengths in these small surveys, and the report says "257 or more".

## Daily growth

Replaying the inventory for 83 frames took three minutes on 600 stakes, and would give each day only what was known then. The report asks the final gauge for each day instead, in about 0.03 s.
Three days of readings often cannot show 2 cm a day: four growing crevasses were all `open`, at rates such as 0.6 (-1.4 to 2.5). So the report's table gives the mean of ten days.

## Result

`python -m benchmarks.survey_work intervals`. The rules were set on seeds 1 to 6, and the staged figures are from seeds 101 to 105, with 1,000 stakes and 30 days.
The four runs of real stakes (120 or 250 stakes, 20 or 34 days) are those whose first parts set the velocity's rule, so they are no fresh test of it.

| share that hold; nine in ten errors; median half-width | made-up valley | the Aletsch | real stakes |
| --- | --- | --- | --- |
| daily width, m | 99%; 0.07; 0.08 | 99.5%; 0.10; 0.13 | 100% of 40 |
| daily rate, m a day | 98%; 0.008; 0.012 | 97%; 0.008; 0.013 | 98% of 40 |
| length, m | 18 of 18; 24; 47 where it has a top | 18 of 18; 20; 31 | 1 of 1 |
| principal strain rates, a year | 96%; 0.034; 0.031 | 91%; 0.018; 0.015 | 91%; 0.066; 0.049 |
| their bearing, degrees | 97%; 4.7; 3.8 | 93%; 8.0; 5.7 | 93%; 20; 10 |
| velocity, m a day | | | 95%; 0.059; 0.054 |

On seeds 1 to 6, before the two rules on lengths, widths held in 92% and 90%, rates in 93% and 94%, and lengths in 22 of 24 twice. One badly placed crevasse spoils 30 daily rows, so these shares vary with the seeds.

### Again, on fresh seeds

Seeds 571301 to 571305, with 1,000 stakes and 30 days, after faint lines had become `suspected`. No rule was touched for them.

| share that hold; nine in ten errors; median half-width | made-up valley | the Aletsch |
| --- | --- | --- |
| daily width, m | 99.5% of 600; 0.28; 0.18 | 94.4% of 570; 0.15; 0.12 |
| daily rate, m a day | 96.8%; 0.023; 0.013 | 94.9%; 0.016; 0.013 |
| principal strain rates, a year | 95.1% of 2,452; 0.035; 0.032 | 91.9% of 1,930; 0.015; 0.014 |
| the same over ten days | 94.2% | 94.7% |
| length | 7 of 7 | 16 of 18 |

Nine in ten hold for width, rate and strain. But in the valley the widths' errors are four times those of the first table, and only 7 of 20 crevasses got a length, since the others' intervals reach down to no width. I did not trace whether the seeds or the later rules did that.

## The GeoPackage

Styles are QML in `layer_styles`, and were opened and drawn in QGIS 3.44. It takes a default style's symbols and labels, but then switches the layer's time off, and only "Restore Default" brings that back.
A style's description holds a checksum, which tells ours from one that a user has changed. The user's are copied into each new file. Before, saving any style made `export` refuse the file for good.
