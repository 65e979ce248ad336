# A withdrawn cut hid a leap from the central map

Entry: new

**Found by** an independent tester (a model). New stakes heard across a gap of 18 m, the old ones took their `cut` alarms back, and a route crossed it. The stakes' side has its own fix.

**Cause.** A leap of under a quarter of the radio's range counted only while a `cut` stood.

**Fix.** It counts after any `cut` that is newer than the link's last reading. Only a reading answers that.

**Test.** `test_links_that_leapt_apart_stay_barred_though_their_cut_was_taken_back_without_a_reading`.
