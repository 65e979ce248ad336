# A restored office never got its readings again

Entry: K106

**Found by** reading, and shown in the sim: an office that was put back after 40 hours lacked the first day's readings for good.

**Cause.** A receipt was final.

**The first fix.** Once a day each stake sends a count of the collected readings that it took in its last week. An office that has fewer answers with that parcel's receipt. The stake sends the newest two days again, and counts the week before them.
A sound office says nothing, so no new kind of message comes down. A crew's lost stick is made up for in the same way. Collected readings also [get a new copy](../readings/a-dead-stakes-readings-had-one-copy.md) when an end dies.

**Not built.** A recall from the office would cost nothing in calm, but a restored folder cannot know that it was restored. Receipts only after two synced copies would not survive the restore of both.

The sim's workers hold rows in memory, so an honest answer would depend on their number. It answers only once its folder has lost rows that it wrote.

**A mistake on the way.** An independent tester (a model) saw that a restart ended the walk back. The oldest answered count is now on the disk, and is made again on three more days.

**Cost.** 17 bytes a stake a day. Readings on a stick that is not imported within a day also come by radio.

**A day is not always enough.** With rounds of ten minutes, the test's 26 hours were missed on two draws of three, by 27 and 106 of 930 readings. In one an answer was lost at a hop, and waited for the next day's count.
In the other, parcels stood at one relay for twelve hours, perhaps behind an outage. I guessed that answers were only slow, and made them press. The first draw still failed, and the second came of that change, so it was undone.

**Tests.** `tests/office/test_audits.py`, and `gets_its_lost_readings_from_the_stakes`.

## What that fix missed

| missed | found by | now |
| --- | --- | --- |
| Only a reading's taker sent it again, and that can be dead. | reading | Whoever holds a missing peer's readings, or copies, counts those too: four links at a time, in turn. |
| A whole last week hid any older loss: 42 of 42 readings never came. | an independent tester (a model) | The count is of all time. An answer brings a count of each quarter, down to two days. That replaces the walk back and its state on the disk. |
| A reading that never got its receipt stopped the counts. | reading | They go on after two days. |
| Readings whose receipts were on their way made up for lost ones. | a trace of the test on other seeds | The count ends before the oldest of them. |
| A receipt from before the restore arrived after the answer. | the same | A first answer voids the shipments that await receipts. |

I expected counts every six hours to be enough for the test. With those alone it still failed on 2 seeds of 8, by 1 and 3 readings, for the last two causes. It then passed on all of seeds 2 to 13; the slowest took 24 of its 26 hours.

**Cost.** 68 bytes a stake a day, and up to 464 more at one with missing peers. An import with audits reads four columns of the whole season's readings; that was not timed at full size.

**Tests.** `tests/office/test_audits.py`, and `has_since_died`. The tester's script of 24 minutes was not run again; `lost_one_early_day` restates it.
