# A new fleet uses no receiver that a mark has never proven

Entry: R1, R2, R4, R6, R7, R9

**Problem.** [Marks](marks.md) settled these rows only for receivers that had one. A crew that skipped a mark got a warning and a map that could be off by any amount.
[A second reader](../checking/a-second-reading-after-the-scheduler-and-the-sprint.md#the-arguments) agreed that nothing better is possible where no mark can be had, and named a design for every other fleet.

## The design

A stake's file has `needs_mark`, which `provision` and `stake --write` set. Such a stake announces no track, and takes no place from its own fixes, until a mark has proven its receiver.
Its fixes still prove the time, so readings do not wait. It raises `unproven`, and `--status`, its log and `icestake mark` say that the receiver is not used.

| case | what happens | why |
| --- | --- | --- |
| no mark in the file | It waits. | |
| a mark that the ice has outrun, at a boot that is told of its planting | It waits. | Nothing has ever proven it. |
| either of those, and then a restart | It goes on waiting. | That is kept on its disk. |
| a receiver that was proven, and was then off for long | It is used, as unproven. | Waiting would close a survey for good after each winter or long power cut. |
| an old mark, an empty disk and no word of planting | Likewise. | It has the inputs of a proven receiver that lost its disk, and `recovery` wants that ground open in 50 rounds. |
| a file without the key | As before. | Planted fleets keep working. |

A crew whose own receiver is too vague to prove another is refused by `provision`, unless it gives `--unmarked`. The emulator's crew marks each receiver as it is planted, so emulated stakes are not told the key.

The rule is in the stake, and not in its computer's driver. Stripping the fixes there would have been shorter, but would have stopped the proof of time, and only the stake can try a mark.

## What is left is the agreed limit

It is in `docs/limits.md`. These are the three points that the reader still listed.

**R2's last miss.** I ran the unmarked surveys on fast, thin ground again for 45 rounds, on six seeds. None had a misleading stake-round, and coverage never fell. I made no change for it, so other changes have drawn these runs again, and the one stake-round may return on another seed.

**A long survey that is wiped whole.** After its marks have aged it waits 38 rounds, though word may need 75 to cross it. A sound survey has the same inputs until that word comes, and `recovery` gives it 50 rounds whatever its length.
So a longer wait breaks a promise in the sound case, and it would still not end the doubt, since the sound receivers may be the last to come back.

**R4's threshold was not built.** I measured it on fresh seeds, with 40 stakes and eight unmarked receivers. The chi-square is the most that an offset explained in any receiver's view of the settled mesh, in rounds 75 to 86.

| six of the receivers are off by | surveys under 90% coverage, of 12 | chi-square of those | of the rest |
| --- | --- | --- | --- |
| nothing | 0 | | 0.8 to 2.8 |
| 4.5 m | 0 | | 7.9 to 42 |
| 3 m | 5 | 2.6, 5.4, 5.5, 8.9, 11.2 | 7.8 to 22 |

A threshold of 5 would catch four of those five, so it has more power than I had guessed. But the fifth lies among the sound surveys, and [two earlier sound ones of 30](../project/regions-that-nothing-can-check.md) lay above it. It moves the edge, and does not remove it.
It also speaks only once the mesh has settled. To keep `honest` from the first round, all unproven ground would have to stay closed until then, which is later than `recovery` allows after a wipe. And it would close about one sound, planted survey in 15 to 20 for good.
A crew that can walk to its receivers has the better remedy, since a mark can be taken on any day.

## No monitor was deleted

I had hoped to delete the first map's wait, the hold on thin ground and the protection among few receivers. Each runs only for unproven receivers, and those remain in planted fleets and after long stops and wipes.
Without the hold, unmarked thin ground [misled in 8 surveys of 8](marks.md#what-failed). They can go only if proofs never lapse.

**Tests.** `a_new_fleet_gives_no_place` and `a_new_fleet_goes_on` in `tests/stake/gnss/test_marks.py`, `a_new_fleet_needs_marks` in `tests/fleet`, and `tests/engines/device/test_mark.py` on a real process.
