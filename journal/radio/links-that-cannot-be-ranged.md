# Links that cannot be ranged

Entry: new

**Found by** an independent tester (a model). The row of stakes on a still bank had a `ranging_outage`, while the ice moved past at 2.9 m a day. The sound stakes of the next rows stayed with the bank,
10 m off and usable, and coverage fell to 67%. With three receivers out and a surge, it fell to 47%.

**Cause.** Only a field log's links aged. A live link whose peer was still heard kept the weight of a fresh reading for good, in the mesh and in patches. The end that does not keep a link's times hardly ever tried it.
And three GPS stakes that had all slipped alike were averaged as if each had slipped by itself.

**Fix.** That end checks a link once the ice could have moved 2 m. A link ages when five tries have failed though its peer is heard, or when an end is full, so that it gets no readings.
Once its doubt passes a link's own error, patches leave its peer out. A GPS stake without ranges gives its tie point five times its slip as further variance.

Ageing and the patches alone mended the steady case, and left the surge at 75% among the stakes beside the bank. With the looser ties, seven runs of the two cases had full coverage in every round.

**Tests.** `test_unseen_motion.py`: `test_links_that_cannot_be_ranged...` and `test_nor_do_links_that_get_no_readings...`.

**Cost.** One more exchange on each link for every 2 m that the bound allows. Ground that rests on such links closes.

**Since then**, an independent tester (a model) found that a full stake's links aged even while its results agreed with them. Those now count as checks (`test_a_full_stake_stays_usable...`).

**After a restart**, from the same tester. A new life has no failed tries, so old links came back into its patch. Coverage fell to 72% after a day's outage, and to 56% after three.
The mesh already waited for a fresh result on each stored link; the patches did not. A stored link that is old enough to bend a patch now stays off the range list, which says that it is partial, until a result has checked it.
Four such runs then had full coverage. A sound survey that was off for 20 hours took two rounds longer to open. Test: `test_a_restart_does_not_refresh...`.

## Full links were checked too seldom

After a redraw, two stakes of a full row lost their ranges though the ice was steady. A full link was checked only by the stake's watch, which takes one link in 12 rounds, and none while any other result comes in.
It is now checked when the ice could have moved 2 m, like a link that the other end keeps. That costs a full stake a fifth of its budget at most. `test_a_full_stake_stays_usable...` shows it.
