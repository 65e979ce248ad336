# One stake's shift names the rest of its group

Entry: W26

**Problem.** Each stake of a moved group raised `moved` only when [its own region excluded its former place](the-new-place-names-a-move.md). Where the group hung on few links its regions stayed wide, and the alarm never came.
A moved GPS stake had a fix 31 m from its former place and said nothing, since it published the survey's circle until a witness had checked it.

**Fix.**

- A stake that finds itself elsewhere tells its former place h, its shift d and its doubt. A peer with the former place p compares one range with |h − p| and |h + d − p|.
  If it fits the first and excludes the second, the peer was carried along. It raises the alarm and tells the same shift. Both tests are needed: a blocked path, or a group that was turned, can fail the second alone.
- After a vote of its links, a stake's own fix counts as its region. Without a vote it does not, since the receiver may have jumped.
- A vote with several broken links raises the alarm at once if the stake has no former place that is tight enough to show such a move. That is the stake which is put back from where it had two links.
- The alarm is set in the wake that publishes the new place. It came one wake later.

40 surveys of 100 stakes with six receivers. 3 to 15 are moved by 12 to 70 m, half of them while running. Counts are for the 75 rounds from the move or the restart.

| | before | after |
| --- | --- | --- |
| named, of 387 | 382 | 387 |
| named within 30 rounds | 246 | 334 |
| stake-rounds usable at the new place without the alarm | 91 | 0 |
| stakes named falsely, for some rounds | 18 | 18 |
| stake-rounds with an error beyond the reach, after the time that is allowed | 59 | 19 |
| open share | 0.808 | 0.811 |

The second column includes [the fix to saved clouds](a-group-back-in-its-old-place.md). The four changes were not measured one by one.
I had looked at 24 of those surveys while making them. In 20 fresh ones, on a later tree, all 138 moved stakes were named, 128 within 30 rounds, and none misled.
`moved-beside-a-pause` names all seven by round 80, 15 rounds after their neighbours resume.

**What is left.** The first alarm of a group without a receiver still waits for one stake's new place, so a seventh of the alarms take over 30 rounds. Until then the regions hold both places.
If no stake of a group gets a region that excludes its old place, or a stake's links to the named ones all lie across the shift, it is not named. In `group-back-in-its-old-place`, whose regions stay about 70 m wide after a move of 50 m, 6 of 14 are.
[Those are now named too](a-move-without-a-new-place.md).

A moved group also restarts three or four sound stakes for each of its own, in several waves. That closes more ground than the group does, and was left.
In four traced runs, 79 to 88% of the restarts were for a warning, which goes two hops from every rim stake, outwards too. Late waves began with a rim stake that had one broken link.

**Tests.** `test_move_alarm.py`; in `test_false_moves.py`, `test_every_stake_of_a_moved_group...` and `..._put_back_from_where_it_had_two_links...`.
