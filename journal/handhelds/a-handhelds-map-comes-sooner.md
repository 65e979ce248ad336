# A handheld's map comes sooner

**The target** is 80% of the central map's clear ground within 2 km, by round 60 and within 50 rounds of a fault. Shares below are of area, for one handheld that is on from round 10. Cells lose 25 m along each edge, so a small survey tops out near 87%.

## The first map

Nearly all stakes vouched in round 20, so I looked at bytes. A young mesh refills by about 95 a round, and the map's 30% of that went mostly on pulses and framing.

| 600 calm stakes, seed 2 | round 40 | 50 | 60 |
| --- | --- | --- | --- |
| the map takes 30% of a busy refill | 0.31 | 0.32 | 0.33 |
| 50% | 0.59 | 0.60 | 0.69 |
| 50%, saved up for full frames (not kept: each hop waits) | 0.45 | 0.45 | 0.59 |
| 50%, and an edition spreads on until the next is released | 0.59 | 0.81 | 0.82 |
| the same with 60% (kept) | 0.74 | 0.82 | 0.85 |

**A false `adrift`.** At 70%, four of eight calm starts had stakes give up their places around round 45, which blanked the handheld. The receivers' stamps had queued behind beliefs at every hop, and one dead link then looked like a group carried out of earshot.
Lossy radios already sent beacons first. Now so does any stake while the map takes its share. None of eight runs then had it, with those four among them.

Three fresh seeds had 0.89, 0.88 and 0.78 in round 60, and four more 0.87, 0.84, 0.78 and 0.59. In the last, a quarter of the stakes could not yet vouch. On four paired seeds at 70%, the handheld cost 0.001, 0.002, 0.003 and 0.021 of the first hour's open share.

## After a fault

A storm's ground stayed at 0.55 until the edition in which it ended had expired, for the bars of its `cut` links stood as long as either edition had them. A handheld now lifts such a bar once the newer edition has drawn that ground, with no bar within two ranges.
Stakes that could not vouch at an edition's start also get a second call, 16 rounds on. In storms that gained nothing by itself, since the bars hid it. Only its test shows its gain.

Fifty rounds after a storm on 500 stakes, five seeds had 0.76, 0.81, 0.84, 0.86 and 0.88. Seed 15, the first of those, had 0.57 without the lifting.
With random faults on 200 stakes (seeds 911 to 918, the first of 20 handhelds), four had over 0.8 at the first sample from 50 rounds on. The others had 0.31 to 0.61, and 0.63 to 0.84 at 63 rounds. All four had restarts, whose alerts and doubts void an edition that no second call can mend.

No handheld in those runs was unsafe. Seed 912 had three unsafe stake-rounds in 136,000: a handheld was switched on inside a patch that had restarted, and got the alerts of its far rim. A restarted stake now answers with an alert from its own place, and the seed has none.

Seeds 911 and 916 missed `recovery`. Without their 20 handhelds only 916 did, and their open shares were higher by 0.011 and 0.022.

## Missed

| | round 60 | why |
| --- | --- | --- |
| 2,500 stakes on fast ice | 0.40 | Only 58 to 68% could vouch, and a tile needs 17 rounds for 2 km even with bytes to spare. |
| 200 stakes whose frames collide | 0.25 | A mesh whose news is behind gives the map nothing. It had 0.79 in round 90. |

Not tried: a shorter word under a lease, which more stakes could give; and editions that a request starts at once.
