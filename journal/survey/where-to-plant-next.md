# Where to plant next, and writing off the dead

`plan` starts from bare ice, so nothing said where a living survey needed a stake. And a dead stake "may have fallen in" for ever, even after a crew had seen it standing.

## A write-off

It is stored as an inspection that has stakes and no area, so it gets the same register, withdrawal and `import`, and any older reader lifts nothing by it.
An inspection of the stake's ground would end, and would also lift any crevasse there.

The first version dropped every torn link that ended in a written-off stake. But a link may have been torn by a gap before that stake died, and the crew saw only the stake. Now only a link that was cut after its last evidence is dropped.

## The advice

Only ground that is closed for want of stakes counts: what lies between the stakes as they were planned or now stand, less the clear ground and all bars. Each kind is then chosen greedily.

| kind | its gain |
| --- | --- |
| stake | the map's own triangles, drawn with and without it among its neighbours. A model of its own would drift from the map's rules |
| receiver | the ground of the loose stakes that a fix brings within 5 m. Each published reach is scaled by what the planner's ensemble says the fix removes |
| gateway | the ground of the overdue stakes whose hops to a working gateway it halves. Stakes that the office has never heard count too: in the first trial they were the whole loss |

A stake's gain is not submodular. Three in one hole won 0.59, 0.67 and 0.70 ha, since each completes triangles of the last. So places near a pick are tried afresh, and the list must be planted in order.

## Result

`python -m benchmarks.survey_work.upkeep --stakes 150`, with real stakes in the sim. Three patches of six stakes die. Four hours later they are written off, and new ones are planted. The figures are hectares, as the mean over the last 90 minutes of the next four hours. In seeds 5 to 7, two of five receivers die too (`--receivers 2`).

| seed | planted | forecast | won by the advice | won by as many at random |
| --- | --- | --- | --- | --- |
| 1 | 6 | 2.7 | 2.8 | 0.6 |
| 2 | 6 | 3.5 | 4.1 | 0.3 |
| 3 | 6 | 3.0 | 2.6 | 0.5 |
| 4 | 6 | 0.9 | -0.1 | -1.0 |
| 5 | 6 | 2.3 | 1.5 | 0.0 |
| 6 | 6 and a receiver | 3.8 | 2.8 | 0.2 |
| 7 | 6 | 2.6 | 2.4 | 0.1 |

The advice won more in all seven: 16.0 ha against 0.7, of a forecast of 18.8. In seed 4 both plantings lost ground, and the cause was not traced. These runs last ten hours, not a season. One receiver was advised in them and no gateway, so those two forecasts are not calibrated. Tests check only that such sites go to the right side of a survey.

## Over a season

`python -m benchmarks.survey_work.upkeep --days 120 --stakes 1000 --most 10`, on staged records. Beside the season's own deaths, three patches of twelve stakes die on day 30. On day 40 the dead are written off, and ten stakes are planted.
The figures are hectares, as the mean of days 60, 80, 100 and 120.

| seed | clear with none | forecast | won by the advice | won by as many at random |
| --- | --- | --- | --- | --- |
| 571401 | 148 | 5.1 | 3.4 | -0.9 |
| 571402 | 133 | 6.9 | 7.7 | 2.6 |
| 571403 | 129 | 6.8 | 7.4 | 0.9 |
| 571404 | 133 | 6.5 | 5.7 | 2.0 |

The advice won more in all four: 24.2 ha against 4.5, of a forecast of 25.3. Each variant draws its own ranging noise, which moves the false seams, so a figure is good only to a hectare or two.
A staged stake is usable as soon as it is planted, so this tests where the holes are, and not whether a stake finds its place there. The runs of ten hours test that.
New stakes now get a flow that is interpolated between the old ones'. Those runs gave each its nearest neighbour's, which over a season would open a false gap.
