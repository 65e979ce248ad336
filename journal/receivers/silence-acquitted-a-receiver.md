# Silence acquitted a receiver

Entry: new

**Found by** an independent tester (a model), on real processes at 0838782. A receiver 16 m off was named and left out. Three to six days after the sound ones fell silent, it was let in again and claimed 2.55 m. With two wrong, coverage was 0%.

**Cause.** A verdict stood if witnesses were lost, but a silent one keeps its beacon and so still counted. Its fix grew vaguer at the speed bound, until the error fitted it.

**Fix.** A witness is lost once its next fix is two rounds late and its last has aged by a tenth of the doubt. The verdict then stands as it does [after a restart](a-restart-acquitted-a-receiver.md).
Lateness counts from arrival, so a far witness on a slow road can still clear a receiver. Only a verdict that leaves the receiver out, or suspects ten times a link's error, is kept this way.

**Cost.** A receiver that is mended days after all the others have died stays out until they return, or its disk is wiped.

**Test.** `test_a_wrong_receiver_stays_out_for_as_long_as_the_others_are_silent`.
