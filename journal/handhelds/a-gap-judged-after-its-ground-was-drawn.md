# A gap that was judged after its ground was drawn

Entry: W49

Part of a small slipping gap was clear. The row's other half, a wrong receiver among few, held in 24 redraws of 24 once [a first map waited for word](../receivers/a-first-map-waits-for-word.md).

**Reproduced** on 0.8.0 as it was found: the survey of `test_a_small_gap_that_also_slips_is_barred`, with the draws of loss, jitter and exchanges renumbered. Two of 40 such draws failed, for two reasons.

| clear | cause | now |
| --- | --- | --- |
| 22 m at the survey's edge, for 7 rounds | The outermost link was named two hours after the rest. | A handheld [carries a bar to the map's edge](crevasses-that-handhelds-miss.md). |
| 90 m, for 13 rounds | The stakes on the banks took the slip for a move of their own, and began new lives. Those knew no neighbour's place, without which a step of under 3 m that also shrinks a link is not judged. The places came with the words of the next edition that anyone vouched for. The ground was drawn two rounds later, but the next look for cracks came after twelve. | A stake with a step or unread logs looks in each round before it draws. |

The code as it stood before that last change passed all 40 draws, but it had the second cause still. With the stakes restarted by force, one run of six showed 22 m for a round; with the change none of the six did.
`test_gap_before_ground.py` replays it to one stake, and fails without the change.
