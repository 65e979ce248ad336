# One link took all the room, and a restart began a refill again

Entry: new; narrows K101 and K108

**Found by** reading the journal's [measurements](measured-delivery.md): a pair that held 87 keys was refilled late 11 times in 30 once its loss rose from 30% to 60%, and 1 time in 8,000 at the stated loss.

**Cause.** A stake's limit went by the data sheet, and one link could have all of it. So two lost disks and one worse link were enough to lose a reading.

**Fix.** A pair takes submissions only up to what it could give back at 75% loss: about 35 UUIDs, or 5 batches in place of 13. Where frames collide the limit was that low already.
The giver's list of what is owed is now saved there too. Its age is not, since that times the crowd's hush. On a cramped channel, which sends all without asking, what is known to be lacking goes first.

**Not done: the whole limit at 75% (K101's rest).** That leaves 920 bytes. A month of daily readings on twelve links takes about 800 before their first readings, and a week of `benchmarks.gateways` filled 1,650.
Ordinary surveys would leave days out, or fill and close. This is arithmetic, and was not run. So a full stake is still late if many neighbours lose their disks at once and its links have got much worse.
Erasure codes would not close that gap: at 60% loss about 13 of 33 frames arrive, and a full log needs 13.

The tail of 1 in 8,000 was not measured again.

**Cost.** "Collect first" comes after about 35 such keys on one pair, not 80. A stake still takes 80 in all. With collisions, one more sync in each wake in which a refill advances.

**Tests.** `though_its_link_has_got_worse` (none of 20 seeds is late), `a_pair_that_is_full_leaves_room` and `giver_restarts_where_frames_collide`.
The tests of a full log on one link lift the new bound while they fill it, since 0.9.0's disks can be so.
