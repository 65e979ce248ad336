# Two baselines on a scarce radio

Entry: new

**Problem.** With 900 bytes an hour and frames of 64, a stake's first region was two lobes that both missed it, which broke `honest` among 16 stakes.

**Finding it.** It had moved with every change to the traffic. I had no miss in 24 draws and 80 seeds of the newest code, nor in 30 draws of the commit that recorded it. Walking back from there, draw 5 of `68201ad6` showed it.

**Cause.** The stake had baselines to two receivers. One was 75 m long, where its own link to that receiver read 90 m, since its patch rested on a part of the range lists. Two baselines fit any such error, and both images were 15 m off with deviations of 2 m.
A stake already distrusts two first baselines, and gives its road's disc until a third has had time to come. But that time was 10 rounds on any radio. Here a hop takes ten times as long as usual.

**Fix.** The wait is 10 hops' worth of bytes, by the measure that beacons use. It is unchanged from 150 bytes a round up. On that commit and draw, coverage went from 0.875 to 1 with the same open share, since two lobes are never usable.

**What is left.** A stake that never gets a third baseline still trusts its two in the end, by when its lists have had as long as on any radio.

**Test.** `give_no_lobes_for_as_long_as_a_third_takes` forces the two baselines.
