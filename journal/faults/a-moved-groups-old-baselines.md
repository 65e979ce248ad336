# A moved group's old baselines

Entry: H13

After [the first fix](groups-that-are-moved-outwards.md), 4 of 40 moved groups still had misleading stakes after 30 rounds. Tracing each stake's baselines showed where the old place came from.

- Warnings reach two hops. Further round the rim, a stake kept its range to a peer that was now out of earshot, and passed on baselines through it.
- Relayed range lists were kept for good, so patches still held such peers.
- With those sources gone, the baselines and poses circled among the group for 30 rounds, and gave the stakes that had begun again their old place back.
- A stake that had lost its place carried its last region forward, since it had no news of an anchor.
- A group that was moved while off, and kept links of unchanged length, warned nobody. A stake outside it kept its old ranges.

## Fix

News of a group's move goes seven hops, and restarts nobody. For 30 rounds a stake that has heard it drops silent peers, stays awake and takes no pose. It withdraws a baseline whose road lengthens, as in a routing protocol's hold-down,
and gives up its place if it has no image. A list at second hand is used only while a peer has a link to its owner. Peers that fell silent with one that has restarted, and stay silent, are dropped too.

The four now hold. Of 30 fresh moves one broke, by the last cause, and it holds since that was mended. So do 12 more. `tests/stake/surveys/test_awkward_ground.py` has six corners, a deep group and a replanted one.

The news alone mended only two of the four. The hold-down was too slow until withdrawals went ahead of other records.

It costs a byte in a warning, and three frames from each stake within seven hops. Open share in those runs is 0.77, against 0.76 on other seeds before. A group that keeps no link still cannot tell its move from a partition.

## A rim that was never heard

On another draw of the replanted corner, one stake took its old place back for good, 69 m off. It had one broken link, and three neighbours on its disk that this life never heard. Only peers counted as lost, so it saw no rim.
After a restart such neighbours now count too. That draw holds, and so do twelve others.

## Beside paused stakes

Seven stakes that were moved 31 m while sixteen neighbours were paused misled for 33 to 40 rounds. The group's only live neighbours had lost their other peers to the pause, so they took the move for their own and began again.
The group waited to hear their new places, which never came. It now waits 12 rounds from the last broken link, and then counts those links as a rim.

Of five fresh draws four broke `honest`, and now none does: the last misleading stake comes 16 to 18 rounds after the move. Twenty fresh moves of one to seven stakes hold before and after, and their open share falls by 0.005.
`test_false_moves.py` has the survey.
