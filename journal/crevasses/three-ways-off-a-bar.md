# Three ways in which a crevasse's ground was still clear

Entry: W3

An independent tester (a model) reproduced two known cases and found two more. All were staged records of about 100 stakes.

**Equal short replantings.** Stakes that were moved alike every ten days, from before the crevasse opened, never strayed from the flow that those moves had made.
So no span was looked at day by day. Of six such seasons of 198 days, with moves of 4 to 12 m, four lost the crevasse. Now each sighting is followed
day by day through its first whole span in which its stakes are seen. One jump there makes every later span daily, as before. That costs nine more reads of the record
for a span with a new sighting, and none for a part of a span, so the page's frames add none.

**No place at the sighting, a winter, and new holes downstream.** A search is repeated once its stakes have places, and with no neighbour to go by it drew the crevasse where they came back.
The fan of unseen ice only runs downstream from there, so every move downstream (25, 60, 150 and 400 m) lost it. Now the ice is also followed from the stakes' last places before the search.
If that leaves a doubt, the sighting starts with it; a first form ignored the doubt of a short move, and still lost the 25 m. Drawing it at the earlier places instead would lose a crevasse that opened after the replanting.

**A step within a lifted bar.** A link that stepped inside a listed crevasse's bar was left to that bar, even where an inspection had lifted it. Only the crevasse's own links could
bring it back, and after a winter a bar is hundreds of metres wide. Evidence from after an inspection now has its own bar within that area.

## Still open: a narrow gap that opens during an outage

Between two readings a link may change by 0.6 m a day, up to 10 m, before that is a step. So a gap that opens while its stakes are off is left to the searches.

| opened in an outage of 30 days | 0.5, 2 and 6 days after it |
| --- | --- |
| 1.5 or 3 m, across the survey | barred at all three |
| 1.5 m, behind a block of two by three stakes | clear, clear, barred |
| 3 m, likewise | clear, barred, clear |

In 31 random seasons with winters, replantings, shear and inspections, the true line was clear in three. In each, a gap of 1.2 to 4 m had opened in a winter or at its very start, and the stakes were replanted in that winter.
Those may be a limit, but the block is not: its links' own trends from before the outage rule out such shear. Using them would also bar every link whose stake leant or was reset over a winter,
and that cost has not been measured. `test_a_narrow_gap_that_opens_behind_a_block_while_its_stakes_are_off_is_barred` is an expected failure.

**Tests.** The last two of `tests/field/crevasses/test_drift.py`, and the last of `tests/field/zones/test_inspections.py`.
