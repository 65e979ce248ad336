# Receivers that jumped together acquitted each other

Entry: new

**Problem.** [Marks](marks.md) check only a track's start, so the monitors of shared offsets could go only if later jumps were caught without them.
With six of eight receivers jumping 4.5 m in round 25, 9 of 12 surveys broke `honest` once they were gone. With them 5 of 12 did, which nobody had known.

My first guess was that the fix gate could not see so small a jump. It can: 4.5 m is seven deviations. A trace of each receiver's verdict showed three other causes.

1. **The jump passed for scatter.** A receiver learns its noise from the steps between its fixes. With three steps, one jump made it "noisy", and its widened gate took the jump in. The longest step is now left out.
2. **A receiver that had jumped could acquit another.** One that got back in, by luck or because all its witnesses were out, then bore out the next one's new track, and all were believed within 15 rounds. The beacon now says that a track has jumped, and only the others judge a jump.
3. **When all had jumped, each took the jump as its own doubt.** Stakes average doubts as if they were independent, so regions missed the old place. That state is now a dispute in the beacon, which widens every region around it by the whole jump. It is not flooded, since a block may have been moved.

## What each change gains

Surveys of 40 stakes that broke `honest`, with six of eight receivers jumping 4.5 m.

| | in round 5 | in round 25 |
| --- | --- | --- |
| 0.10.0 | 4 of 12 | 5 of 12 |
| marks, and no monitors | 8 of 12 | 9 of 12 |
| and the longest step cannot show scatter | 1 of 8 | 5 of 8 |
| and changes 2 and 3, which were not tried apart | | 0 of 8 |
| and the longest step does not count in the scatter's size either | 0 of 12 | 0 of 12 |

The last row mends a failure of the third. Two ordinary steps can be long by chance, and the jump then set the size of the scatter. That broke two other surveys.
It understates a true scatter's variance by 40% at three steps and 6% at 64. None of 48 surveys with receivers that scatter by 4 m broke `honest`.

| of 12 surveys | 0.10.0 | now |
| --- | --- | --- |
| six jump 4.5 m in round 65 | 4 | 0 |
| six jump 3.5 m | 5 | 0 |
| six jump 4.5 m, with a plan's slow errors | 8 | 0 |
| six jump 7 m, with those | 6 | 0 |
| all eight jump 4.5 m | 11 | 0 |
| five of six jump 5 m | 3 | 0 |

The changes were traced on some of these same seeds. On 12 fresh ones, with a jump of 4.5 m in round 25, none broke `honest`, with or without slow errors.

**Cost.** Ground that rests on jumped receivers now stays closed, where it used to open in the wrong place. At the end of those runs, 0 to 45% of stakes were usable.

**Tests.** `test_receivers_that_jump_by_a_few_metres_together_do_not_acquit_each_other`.
