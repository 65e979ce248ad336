# Only 34% of stakes were usable after three of eight hosts were retired

**Question.** That was the end of [a run under client load](hosts-retired-under-load.md), on 50 stakes with six receivers. Was it the hosts, the geometry, or the stakes? I replayed its declared faults in the simulator, at 14e62e9.

| replay | usable at the end |
|---|---|
| the three losses alone | 94% |
| all the other faults alone | 96% |
| both, on 13 seeds | 26 to 74%, median 60% |
| a cold start of the 33 survivors | 6% |

**Mostly geometry.** The retired hosts took three of the six receivers, and left a neck one stake wide. A standing map outlives that, but the run then cut the power of all, and the map had to be found again from three receivers.

**And a bug, in the stakes.** In the real run 27 of the 33 published the whole survey box to the end, against at most one in those replays. With the clients' submissions replayed too, 1 seed of 12 left 21 there.
Eight of those had four anchors and an image 1 m wide. But `Station.is_vouched` wants most held receivers to be checked, and the lost ones stay held, so three of six never sufficed. The hosts have no part in it.

**A wrong guess.** I took it for starvation, since the budget was spent from the power cut on. So it was in the replays that recovered, and the stall outlasted the traffic.
