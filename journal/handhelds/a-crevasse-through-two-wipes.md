# A handheld forgot a crevasse whose banks were wiped in turn

Entry: G4

**Known** from [the first fix](crevasses-across-restarts.md). The ends of an open link told each other only once in an edition, so two wipes 16 rounds apart
lost every alarm, and 202 m of a 3 m gap were shown as clear.

**First attempt.** A stake repeats its open links when it hears the far end recant. One such word was sent in the whole run: the far end's refill takes every
byte. When the word waited for its bytes instead, a hole still opened.

**Fix.** That, and the readings. The refill brings back the links across, with their step. Only the links that held are gone, with the disks of both their ends.
A link that has no readings from before this life now stands in for one that held, if the step is older than the life.

**Test.** `test_a_gap_stays_barred_if_one_side_loses_its_disks_soon_after_the_other`.

**No fix is possible** if all stakes near the gap lose their disks at once. They then have the inputs of stakes that were planted beside an old, still crevasse.
`test_a_gap_stays_barred_if_both_sides_lose_their_disks_at_once` is expected to fail.

**Cost.** Three words of 26 to 74 bytes for each restart across a crack.

## A handheld remembers

The stakes cannot, but a handheld that saw the bar can. It has to tell a bar that was forgotten from one that closed.

**First attempt: infer it.** The handheld kept every bar that lapsed after an alert, a rumour or a spell out of contact. But a sudden gap makes stakes give up their places, which raises an alert,
and so does its closing. A gap that had closed stayed barred for good: 0.3 hectares were clear of 7.

**Kept: the stakes say it.** A stake that boots late with an empty disk marks the ground in its range for a day, in a fourth plane of the tiles. A bar that lapses there is kept until it is drawn again.
Elsewhere it is dropped once stakes draw its ground as clear. That costs a byte on each barred tile.

**Wide bars.** A stake without a place barred all its range, and the handheld then kept 13 to 15 hectares. Such a stake now uses the place of its last word. If only the far end's is unknown, it marks a guess
as wide as the link was long, which a later bar in that tile replaces. With no place of its own at all, it uses the plane of lost stakes, which is not kept. That left 3.2 hectares clear.

**Left open then.** A handheld that is switched on after the wipe. If every disk went, that is the limit above. If only the banks' did, other stakes held the tile and could give it back, but none could tell when the gap closed.
A bar that only stakes without places ever drew is not kept either.

**Tests.** `test_a_gap_stays_barred_if_both_sides_lose_their_disks_at_once` now passes, and `tests/stake/hazard_map/test_kept_bars.py`.

## The banks' neighbours remember

Entry: W24

An independent tester (a model) took up the rest. A tile cannot say when its gap has closed, but a bank's word can: it gives each open link's range from before. Every neighbour overhears that.
Neighbours now keep those records on their disks, and repeat them to an end that has restarted. If its disk is new, it ranges the link, and raises the alarm again unless the range is back.
A record is dropped when its end denies the gap, or has vouched for three editions without telling of it.

With every stake within 90 m of the crack wiped, a handheld that was switched on an hour later showed the crack before, and does not now. That held on ten fresh seeds, with gaps of 2 to 12 m and
1 to 50 minutes off, and no alarm was about a link on one bank. **Cost:** three words from each neighbour of a bank that recants, and nothing elsewhere.

**A second hole, which that traffic uncovered.** The old test, in which all disks go, failed on the new draw. A handheld dropped all guesses in a tile as soon as any bar was drawn there. But the wipe had come six rounds into that
edition, so only 6 quads of the bar had arrived, and 135 m of the crack were later shown as clear. Guesses now give way only to an edition with no alert, in which the handheld kept contact. That run keeps 9.1 hectares barred and 1.6 clear.

**It can close sound ground.** If the gap closed while the banks were off, a reminder is judged by the link's first range. On a later draw one read 0.51 m long, so a stake raised an alarm and then cleared it.
Its disk was new, so the handheld kept those 4.5 hectares barred. Waiting for a second range would make that rarer, and is not built. `test_a_gap_that_closed_while_its_banks_were_wiped_is_clear_again` is expected to fail.

**What is left is beyond the row:** a wipe of the banks and of all their neighbours, two ranges to each side, for a handheld that is switched on later. If every disk goes it is the limit above.
A bar that only stakes without places ever drew is still not kept.

**Tests.** `test_a_handheld_that_is_switched_on_after_both_banks_were_wiped_bars_the_gap`, `test_wiped_banks_keep_no_alarm_about_a_gap_that_has_closed_meanwhile` and `test_a_guess_does_not_give_way_to_an_edition_that_was_cut_short`.

## When the neighbours are wiped too

Entry: W24

Relays up to 2 km away still hold the crevasse's tile. They now keep bars as a handheld does, and put them back wherever an edition marks new disks and lacks them. That mark ends after a day.
Shortly before, a wiped stake that stands on such a bar, and has heard of no open link in its life, stores one bit, and bars its whole range in every edition from then on.
It knows neither the links nor their old lengths, so nothing can end that bar but a new disk.

If every stake that held the tile restarts as well, it is gone, since tiles are kept in memory. If all their disks are lost too, no design could keep it: take one survey with a gap and a wipe of all,
and another that was planted in the final places and wiped alike. Every disk and frame is then the same. The central map keeps the bar in both cases, from the record.

**Test.** `test_a_gap_stays_barred_for_new_handhelds_if_both_banks_and_all_their_neighbours_were_wiped`, whose handheld is switched on 31 hours after the wipe.
