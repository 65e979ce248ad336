# Regions that nothing can check

Entry: R2

Narrowed or argued, and not yet settled: R1, R4, R6, R7, R9, R16, R17, R44

[A second reading](../checking/a-second-reading-of-the-tests-after-0.10.0.md) left these rows open, since refusing or closing would be a design. This entry fixes the part of each that a design can reach, and argues the rest.
**The arguments have had no second reader yet.** Until they have, their cases stay in the known issues.

**Later:** a reader rejected most of them. See [new fleets](../receivers/a-new-fleet-uses-no-unmarked-receiver.md), [small offsets](../receivers/a-faint-miss-of-the-mark.md), [few links](../planning/ground-on-few-links-is-closed.md) and [fast ice](../faults/a-last-row-on-fast-ice.md).

## One model for unproven receivers

A receiver is unproven if it has no mark, or if the ice outran its mark before its track began. A fleet that was planted before marks existed has no others, and neither has a district that loses its disks a day after its planting.

| option | |
| --- | --- |
| No place from an unproven receiver | It closes every planted fleet and every wiped district until a crew has walked to each receiver. Planted fleets must keep working. |
| Add the largest offset that no test excludes to every region | That is unbounded, by the first argument below. With a bound of 4 m it still closes all ground. |
| **Believe them as far as every test allows, and say so** | Chosen. Their first map waits for word from the whole survey, any disagreement closes all ground that rests on them, and the tools name them. |

A GPS stake whose track is in use and unproven raises the alarm `unproven`, which reaches the office like any other. `status`, the page and every route then say what the map rests on, and the briefing lists those stakes to be marked. A handheld is not told.

### What was fixed

| row | change | before | after |
| --- | --- | --- | --- |
| R2 | The mesh's test of thin ground runs on fast ice too. It was off there because the mesh leans on the fixes, but the misfit still reaches a chi-square of 50 to 150. | 3,664, 1,978, 9, 2,070 and 817 misleading stake-rounds in five surveys | 0, 35, 0 and 160 in the first four |
| R1 | One limit for a vague baseline in place of three. Missing baselines count wherever neighbours are few, and such ground waits for its first 18 rounds. | those four | 0, 0, 0 and 1, in their first 45 rounds |
| R6 | From a survey's start, a first map waits until word could have crossed its box, at 2.5 radio ranges a round. | 38 rounds | 38 up to a radius of 2.9 km, and 75 at 7 km |
| | A claim that unproven receivers disagree no longer closes stakes most of whose anchors are proven. | the whole survey | the ground that rests on unproven ones |

Those surveys have 130 stakes with six neighbours each, on ice of 20 m a day. Four of their six receivers are 16 m off.

### The same inputs (R6, R7)

Take a survey with sound, unproven receivers. Move all its stakes by −d, and add d to the fixes of every receiver that has been heard. Every range, frame and fix is as before, to the bit.
So a design that opens the first survey opens the second, d off, until it hears a receiver outside that set. That one may be planted next week, or be dead, so no wait ends the doubt.
`test_until_sound_receivers_are_heard_a_wrong_district_is_a_sound_survey_somewhere_else` compares the two records.

One case is not covered by that. If every disk of a survey over 4 km long is lost after its marks have aged, it waits 38 rounds and not for its whole box. A stake cannot tell that from the wipe of its own district, which `recovery` gives 50 rounds.

### Inputs that overlap (R1, R4, R9, and small offsets)

If only some receivers are off, the inputs differ from a sound survey's only by the misfit between fixes and ranges. The links' own errors give such misfits too, so a test that sees every offset also closes sound surveys.
I ran 40 stakes with eight unproven receivers, of which six were 4.5 m off. Ten of 12 surveys closed. In the other two, the settled mesh's best offset explained a chi-square of 5 to 9.
Of 30 sound surveys, two had 5.9 and 7.8. So the sharpest witness that stakes have would catch those two only by closing one sound survey in 15, whole and for good. I left the threshold as it is.
As the wrong share nears all, or the sound ones stand further off, the two sets of inputs become the same.

Among three or four unproven receivers, regions already hold the error that the others are too weak to rule out. With one of them 4 to 12 m off, all of 20 fresh surveys held, most by closing. So does the one survey that was known to fail, without its marks, at a coverage of 0.98. What is left of R9 is a bend of the links that matches the error, which is the same overlap.

A mark overlaps in the same way (R5), since a fix and a mark differ by 0.66 m on each axis.

| gate, in deviations | sound first fixes refused | passed at 2 m | 2.5 m | 3 m | 4 m |
| --- | --- | --- | --- | --- | --- |
| **3.7** | 0.1% | 69% | 40% | 16% | 0.6% |
| 3 | 1.1% | 41% | 17% | 4% | 0.1% |
| 2.5 | 4.4% | 23% | 7% | 1% | 0 |

That is by sampling. A narrower gate only moves the edge, and regions cannot hold what passes: the contract lets no region be computed from a mark. With six of eight receivers 2.5 m off, 4 of 12 surveys still break `honest`.

## An obstacle across all of a group's links (R16)

Let a group stand d further off, or let each link that joins it be longer by d·u, where u is that link's direction. The ranges are the same, for any number of links.
So every stake without a receiver is exposed to some such obstacle, and only its odds fall with the number of links: 0.05⁶ for the six of the test, by the data sheet. Closing all that is exposed closes all ground.

What a design can choose is the number. `provision` refuses a district of ten stakes on under eight planned links. A route now also says when it enters one whose *real* links are that few, which covers failed links and stakes that stand off their waypoints.
It warns and does not close, because one link in an outage would otherwise close a sound district. In the test's own layout the stakes had already closed such a district on five links.

## A moved group (R17)

Until a link across its rim is tried, or a frame over one is overdue, every stake of a moved group has the inputs of a calm survey. Its inside has them until word has come from the rim.
If it was carried out of earshot, it has those of a partition without GPS for good, and those of a calm survey that loses a few frames until two stamps of its anchors are overdue. That is 20 rounds.

Closing on the first missed heartbeat would close ordinary ground, where 10 to 30% of frames are lost and 3% of links are out. Ranging more often shortens the time and never ends it, and the contract sets that time at 30 rounds.
[The measured times](../faults/only-its-own-ranges-restart-a-stake.md#real-moves) are 7 rounds on average and 26 at worst. I changed nothing.

## Ice that outruns its bound (R44)

Running stakes [now allow for their lag](../faults/tracks-that-believe-the-bound.md), though one survey of four still misses narrowly at 13 times the bound. A stake that is switched off cannot amend its last row.
Take a survey within its bound, and let a surge beyond it begin as the stake goes off. Its inputs are the same, so its last row is too. Only growing every row at the speed of the fastest glacier would hold both, and then no stated bound has any use.

Ice that is too fast from the first day is not that case: rows of the first three hours could grow by the speed that the fixes leave open. Handhelds and the office carry rows for an hour or more, so that would close their maps at the start of every survey on slow ice. I did not build it.
The field tools bar a vanished stake's ground, and carry that bar at the raised bound.

**Tests.** `on_fast_and_thin_ground`, `waits_until_word_could_have_crossed`, `leaves_the_ground_of_proven_ones_open`, `the_tools_say_when_the_map_rests`, `that_a_bend_of_the_links_hides` and `test_unchecked.py`.
