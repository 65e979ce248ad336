# Limits that a second reader agreed to, and two more arguments

Entry: R17, D21, R49

## Agreed

[The reader](../checking/a-second-reading-after-the-scheduler-and-the-sprint.md#the-arguments) agreed that no design avoids these, so they moved from the known issues to `docs/limits.md`.

| row | the two histories with the same inputs |
| --- | --- |
| R17 | A group was moved, or was not, until a range crosses its rim and word of that arrives. |
| D21 | A long downtime with a clock that was set back, and a short one. Too old is the safe side. |
| R44's later surge | A surge beyond the bound begins as a stake goes off, or none does. |
| a gap before a link's first range | The gap opened, or the stakes were planted that much further apart. |
| receivers that no mark can prove | [They share an offset, or the survey lies that far off](../receivers/a-new-fleet-uses-no-unmarked-receiver.md). |

## A scarce budget in a file that was written by hand (R49)

`icestake stake` now refuses a file whose round pays for under 40 bytes, as runs, `provision` and `settings` did, and names the `round_s` that would do.
A planted fleet cannot change its rounds one stake at a time, so `scarce_radio = true` accepts the risk, as `unsigned = true` does another. The test is the case `scarce` of `test_a_stake_refuses_unsafe_settings`.

## Not yet read: a proven time can be off

No clock is exact, so the question is whether a time is off by more than is claimed. The manual claims the tolerance for each hop, and says from what error two receivers correct a proven time: two tolerances, 150 s and the data sheet's drift.
With the defaults that is five minutes, and 8.5 after 120 days at 20 ppm. Those figures come from the code, and I measured none.

A design could make them smaller, by slewing towards the receivers, but none could make them nothing. Nothing that is derived from readings depends on them: neighbours share the error, and a gap of 2 cm a day opens by 0.1 mm in that time.
If a receiver's date and all clocks are wrong alike, every input is that of a survey at that other time.

## Not yet read: a stake misses a change of settings

A stake that no frame or file of a notice has reached has the inputs of one whose fleet never made the change. Stopping it whenever it hears nobody would stop every stake in a storm, and a blank card already keeps off the air until a neighbour has answered.

That left a group that is cut off, and whose cards were all replaced. There a design existed, since the crew that brings the cards can bring the notice. `stake --write` now puts the fleet's newest notice beside the file, where the stake looks for its spare copy.
A card that was written before the change has none, and its group has the inputs of a new fleet. The test is `a_replacement_holds_the_newest_notice`.
