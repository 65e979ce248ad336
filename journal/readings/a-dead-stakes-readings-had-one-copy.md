# A dead stake's readings had one copy for 22 hours

Entry: new

**Found by** an independent tester (a model), as K104: one end died, the other lost its disk 120 rounds later, and `check` excused the loss.

**Cause.** Only [submissions](a-submission-had-one-copy-for-a-day.md) were copied early. Collected readings were never copied, though one folder might be all that had them (K106).

**Fix.** A stake looks for each peer every 30 rounds. One that goes unheard through 60, while others are heard, has its log copied to a keeper, and released when it is back. Nothing is asked first: in an outage ten tries would cost more than most logs.
After 22 hours the collected readings follow, at leisure. `check` excuses no loss 170 rounds after a death, if the radio is ample and no other fault struck near by.

**Why not spares at once.** They are never released, and each link is out about once in three days, so every stake would soon hold every log in earshot.

**A mistake on the way.** A copied log stops counting against the limit. At first so did a silent peer's log of unanswered submissions, which gets no copy. `test_submissions_that_time_out_do_not_keep_a_collected_stake_full` caught it.

**Cost.** 25 stakes for 30 hours with the default outages, before and after. Bytes are of frames, from the seventh hour.

| | seed | bytes an hour | fullest log | mW |
|---|---|---|---|---|
| mains | 11 | 1,875; 1,944 | 19%; 21% | |
| mains | 12 | 1,608; 1,695 | 21%; 21% | |
| batteries | 11 | 2,019; 1,929 | 19%; 20% | 26.74; 26.65 |
| batteries | 12 | 1,772; 1,799 | 21%; 21% | 26.26; 26.25 |
| collisions | 11 | 1,971; 1,890 | 45%; 68% | |

So with collisions a keeper can be much fuller while an outage lasts, and may then refuse submissions. Older logs cost more bytes, which was not measured.
The scoreboard's `demo`, `storm-and-surge`, `heavy-loss` and `restart-empty` keep their open shares within 0.001 on seed 1. The handheld's share in `heavy-loss` fell from 0.330 to 0.296, on that one draw.

**Still open,** unless the stake is reported `lost`. In the first 22 hours, a wipe of the survivor together with its keeper takes the readings. Scarce radios, and crowds whose frames collide, wait 22 hours as before.

**Tests.** The last four of `tests/stake/ledger/test_replicas.py`, `a_wipe_of_its_neighbour_three_hours_later` and `170_rounds_after_one_end_has_died`.

## A stake that is reported `lost`

That alarm tells a death from a link's outage, which the ledger cannot. With it, a peer is out of reach after 120 rounds, so its readings are spread as spares then. Scarce and jammed radios also give its log to a keeper.
Where there is a gateway, the survivor sends a missing peer's readings with its next shipment, not after three days. A stake that has no room for spares from within 25 hops says so in its log (K105).

**Cost.** A stake that is off for over two hours now costs the flood of spares that only a day's absence did. Its bytes were not measured.

**Tests.** `all_within_two_hops`, `a_scarce_radio_copies` and `says_so_once`.
