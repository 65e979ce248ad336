# Changing a running fleet

**Problem.** An independent tester (a model) changed the speed bound on half of 20 real stakes. Eight of those ten closed, since the bound seeds the frames' checksum, and `--status` said "radio working".

**Options.**

| option | verdict |
| --- | --- |
| Stakes read both the old and the new frames for a while | Every release would carry code for the last one's frames; eight releases have had seven formats. Not built |
| A section in the stakes' own frames | A stake that was away cannot read those. Not built |
| Frames of their own, in the device's loop and outside the stake | Chosen. The stake only lends bytes from its budget, so no simulated run changes |
| Sign with the survey's secret | It is optional, and any stolen stake could then change the fleet or name a program to run. Ed25519 costs 56 bytes more, once |
| A fixed share of the budget for notices | A bucket that starts empty at each boot would need hours to pass one on. The stake's own bucket does it in a round or two |

The spreading is Trickle's, without suppression of the first sending: a notice of 110 bytes is three frames. It holds the settings from before its time too, since
a stake that missed notice 1 and hears notice 2 early must run 1's settings until then. Adverts carry a clock, since a stake whose own is a day fast would otherwise switch alone, and then be deaf to the neighbours that could correct it.
A release is started only if it answers `--version`, since a stake that crashes at each start could never hear a notice that takes it back.

**Measured.** On 12 real processes under `air`, with a new bound and a new release at once, the eleven that were running were closed for 10 to 17 of their wakes, and the handover took about two rounds more. One that had been off was usable 18 rounds after its boot.
On a strip of 200 radios at 30% loss, ten seeds all crossed 100 hops within 300 rounds, and adverts then cost under 1% of the budget.

## Coasting through the restart

A change left under 90% of stakes usable for 26 to 44 rounds and more, against a target of 20.

| option | verdict |
| --- | --- |
| Keep the checkpoint, which is sealed with the settings | Not enough: a restart of all with the same settings missed the target too, since receivers are checked anew |
| Restart a few stakes at a time | The speed bound is a unit on air, so the two halves could not hear each other |
| Change the settings in a running stake | Dozens of parts derive numbers from them, and a new release needs a restart anyway |
| Go on publishing the last estimate, carried forward | Built, and taken out again: it gave wrong answers |

A stake that restarts on purpose never stopped, so its last estimate seemed as good as through a silence. It was given up when the new life's own was as narrow
or lay elsewhere, when the stake found that it was moved, or after 60 rounds. On twelve emulated stakes whose bound was doubled, that cut the closure on seeds 21 to 26
from 25, 39, 21, 24, 26 and 23 rounds to 5, 30, 0, 0, 0 and 0.

With one to three of them moved by 18 m at the change, `honest` broke in four of those runs. That was a false trail: two of twelve moved stakes break the 90% with
no change at all. An independent tester (a model) then moved whole groups. These are the rounds in which some usable stake was outside its region, on seed 31:

| moved while running | no change | coasting | coasting, cut short | a plain restart |
| --- | --- | --- | --- | --- |
| 3 of 12, out of earshot, at the change | 13 | **60** | | 0 |
| the same, 10 rounds before it | 13 | **71** | | 11 |
| 28 of 48, by 18 m, 5 rounds before it | 15 | | **34** | 6 |
| the same, by 14 m along the rim, 3 rounds before it | 13 | | **31** | 4 |

The promise is 30. A stake's defences work by widening, and they rest on what it remembers: which peers fell silent as word of the anchors ended, or an open vote.
The restart loses that, and a region that is wide from doubt looks like one that is wide from youth. So coasting hid every defence.

"Cut short" ended it after 28 rounds, or after 10 without news of an anchor. No such limit is safe: a move may be 30 rounds from being noticed, and every round of coasting
comes on top. It would take handing over the monitors' state, between releases too.

**Left.** A change closes the ground as a power cut does, and the target stays an expected failure. It also costs the mesh's averaging. Stored readings stay.
