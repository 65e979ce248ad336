# Naming a move without a new place

Entry: W26

**Problem.** [A shift named its companions](a-shift-names-its-companions.md) only if some stake had a sharp new place. A group on a few links may never get one. An independent tester (a model) found five causes.

| cause | fix |
| --- | --- |
| A shift was tested once, when it was heard. A new life has no range yet then. | Accounts are kept, and weighed at each wake. A new one goes out in the wake that finds it. |
| One range had to exclude the whole disc of the peer's doubt. | All unchanged ranges count together: under 1% of that disc may fit a stake that was left behind. |
| A place wider than the move replaced the former one after 30 rounds. | Only a place that is about as sharp does. |
| Nobody in the group has a new place. | Stakes that are still in their places after 30 rounds tell a shift of 0, and two crossing ranges pass that on. Ranges to them that exclude its former place name a stake. |
| One false name spread over every sound stake that had no place, since all their ranges are unchanged. | A name from a single range is passed on too vaguely to name anyone alone, and no account overrules the stake's own region. |

Twelve surveys of 100 stakes had a group at the edge carried outwards by 25 to 55 m. With the first three fixes and a slower form of the fourth, 87 of 95 stakes were named and none falsely.
The other 8 were one group, with regions of 180 to 320 m for good. Each of its stakes had one changed range at most, which I had left to blocked paths and radios.
Now a change beyond five mean blocked paths counts alone, unless the radio is suspected, and all 8 are named.

**Limits of any design.** A group that keeps no link has the inputs of a partition. One that keeps every range, as when it is turned about its only joint, has those of a calm survey.

**A choice, and no limit.** A group whose few links to the rest all grow by what a blocked path can add goes unnamed. On real ice an obstacle can appear, but the emulator's blocked paths are fixed, so there a design could name it.

**Left.** Beside a move, a receiver that jumps at the same time names itself and up to 18 sound stakes until they find their places. It has the evidence of a GPS stake inside a group.

**Tests.** `test_move_alarm.py`.
