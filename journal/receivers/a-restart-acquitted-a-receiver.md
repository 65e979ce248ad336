# A restart acquitted a receiver

Entry: new

**Found by** an independent tester (a model), on real processes at 85e7417, each case with a passing control.

**Frozen receivers.** Six froze and were named. After a plain restart four days later, coverage was 0% and 8 of 30 stakes were misleading.
`Screen` knew a frozen fix only by the one before it. So the new life's first fix founded a track dated now, which the next fix did not withdraw.

- The slot `gps frozen` keeps the place that a frozen receiver repeats.
- A place that first comes after a gap (a restart with any disk, a pause, an outage) and then repeats may be as old as the gap. Its track is dropped, and announced as left out.

With an old or empty disk, or if it froze while the stake was off, nothing can tell before the second fix. Only the other receivers check the first.

**Wrong receivers.** One that was 27 m off was named and left out. It restarted in a partition, waited its 20 rounds for witnesses, and claimed 2.35 m.
The disk had the alarm but not the verdict. The slot `gps charge` now has the verdict, the number of witnesses behind it, and the track from before the jump.
The verdict stands until as many witnesses are heard, or the receiver is back on that track. Only a verdict that leaves the receiver out,
or suspects ten times a link's error, is stored, so runs with sound receivers do not change. A stake that was moved keeps it only if the alarm was raised, and never keeps the track.

**A fault that this exposed.** In 60 surveys with random receiver faults and restarts, three with two receivers had a stake that claimed 2 cm while 12 m off, for ten rounds.
Images from two first baselines are as wide as the road to the nearest GPS stake. That was 0 for a stake whose own receiver was out. It now takes the road to another.

**Faults in the first fix**, found by an independent tester (a model) on real processes:

- At first, any stored `gps` alarm made a life drop its first fix. After one wild fix, stakes that are off at night and get one fix a life never had a place again. The stored place replaced that rule.
- A fix 16 m up-glacier was carried by the ice into the gate of its old track, and passed for mended (coverage 8%). The time in which a return counts now allows for the gate.
- The doubt that follows a jump of all receivers was stored with the old track, so a restart no longer opened the ground once they were put right. Only a receiver that is out now keeps that track.
- Three of eight that were out cleared each other once the sound five were silent (coverage 0%). Receivers that are out now clear a waiting verdict only if over half of those heard before are present.

**Cost.** If every receiver is frozen or left out, stakes publish the survey's circle after a restart. They no longer widen from their last place.

**Still open.** If a stake and all in its earshot lose their disks while no other receiver is heard, nothing that they hold shows the error. `test_a_wrong_receiver_stays_out_after_its_disk_is_lost_in_a_partition` is an expected failure.
So is a disk of 0.7.0, which has the alarm but no verdict. So are three neighbours of eight that jumped a week before: their old tracks have lapsed, and a restart takes coverage to 62%.
Making the retrial wait for as many receivers as were heard before still missed on two of three seeds, and was not kept.

**Tests.** `tests/stake/gnss/test_restarted_receivers.py`, and `test_a_place_that_first_comes_after_a_gap_and_then_repeats_leaves_no_track`.
