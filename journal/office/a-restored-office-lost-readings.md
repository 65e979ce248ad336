# A restored office never got its readings again

Entry: new; narrows K106

**Found by** reading, and shown in the sim: an office that was put back after 40 hours lacked the first day's readings for good.

**Cause.** A receipt was final.

**Fix.** Once a day each stake sends a count of the collected readings that it took in its last week. An office that has fewer answers with that parcel's receipt. The stake sends the newest two days again, and counts the week before them.
A sound office says nothing, so no new kind of message comes down. A crew's lost stick is made up for in the same way. Collected readings also [get a new copy](../readings/a-dead-stakes-readings-had-one-copy.md) when an end dies.

**Not built.** A recall from the office would cost nothing in calm, but a restored folder cannot know that it was restored. Receipts only after two synced copies would not survive the restore of both.

The sim's workers hold rows in memory, so an honest answer would depend on their number. It answers only once its folder has lost rows that it wrote.

**A mistake on the way.** An independent tester (a model) saw that a restart ended the walk back. The oldest answered count is now on the disk, and is made again on three more days.

**Cost.** 17 bytes a stake a day. Readings on a stick that is not imported within a day also come by radio.

**Still open.** Only a reading's taker sends it again. A reading that the office never takes, as of a stake that its scenario lacks, stops that stake's counts until it restarts.

**A day is not always enough.** With rounds of ten minutes, the test's 26 hours were missed on two draws of three, by 27 and 106 of 930 readings. In one an answer was lost at a hop, and waited for the next day's count.
In the other, parcels stood at one relay for twelve hours, perhaps behind an outage. I guessed that answers were only slow, and made them press. The first draw still failed, and the second came of that change, so it was undone.
Counting every six hours should give the margin, and was not tried.

**Tests.** `tests/office/test_audits.py`, and `gets_its_lost_readings_from_the_stakes`.
