# Tools guessed where they should have refused

Entry: W13, W16, W28, W29

**Found by** independent testers (models). Four inputs of `plan` and of a scenario gave a wrong answer in silence. Each had been met before, and given a
threshold or a list of words that settled the case in hand: see [voids](../routes/gaps-in-the-elevations.md), [polygons](a-polygon-in-a-hole.md) and [slips](slips-that-pass.md).

**Cause.** Each threshold drew a line through inputs that the file itself cannot tell apart. The rule is now one: where two meanings are both possible, refuse or bar.

| input | was | is | what it costs |
| --- | --- | --- | --- |
| an empty cell of the elevations | ice, if under 20 m from end to end or lost in thinning | barred | about 1,000 m² each. Lidar with 0.2% of specks closes nearly whole, and `plan` says so |
| polygons that an attribute tells apart | ice, unless an English word hinted otherwise | refused, unless each shows that it is ice or `--ice` chooses | one option, for files that have only local names |
| speeds with no unit | a year's, if any is over 20 | a year's only if over 2% are over 100, which no glacier does in a day | one option, for slow glaciers |
| a stake over 1 km and ten radio ranges from every other | a lone stake | refused, unless it is in the group `lone` | one cell. None of the scenarios in `tests/cases` has such a stake |

**Voids.** Thinning now keeps them: a thinned cell is empty if the least or the greatest of its cells is, which also catches a fill that the file does not declare.
The search for long voids is deleted. Two other designs lost:

- *Bar each void at its own size.* It would keep speckled lidar open, but 0.2% of 1 m cells is 2,000 holes a square kilometre for the router to thread, and a plan's 10 m file cannot hold them.
- *An option that fills small voids.* GDAL already does that, and a user who runs it has looked at the voids.

**Polygons.** I first meant to trust the largest polygon, as a file with only one is trusted. But rock can be the larger. The user would then be asked about the glacier,
mark it as ice, and get the rock with it. Features that no attribute tells apart are still all ice: the file says that they are of one kind, and a split outline is drawn so.

**Speeds.** At first one speed over 100 settled it. An independent tester (a model) pointed out that mosaics have spikes. On the Aletsch the top 2% begin at 153 m a year.

**A lone stake.** A slip of under 1 km is not refused, since real surveys have outliers at that distance. Such a stake publishes the whole survey, and vouches for no ground.

**Tests.** `tests/field/plan/test_terrain.py` and `test_outline.py`. The test that specks stay clear is gone, since it asked for the bug.

## Rock that bore its glacier's name

An independent tester (a model) gave two polygons one GLIMS id, and `art = Eis` and `art = Fels`. The id showed both to be ice, and stakes were planned on the rock.
A name or id now counts only for a polygon that has it alone. A glacier in several named pieces that differ in another attribute needs `--ice all`.
`--ice code=7` also matched nothing once some feature had no code, since the column is then read as floats. The last two tests of `test_outline.py` cover both.
