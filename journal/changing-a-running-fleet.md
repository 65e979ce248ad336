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

**Left.** The checkpoint is sealed with the settings, so a change costs the mesh's averaging. Its stored readings stay.
