# The bias term shrinks as fixes are averaged

Entry: D17

**The problem.** With 2 m of GPS noise no stake was ever usable, at a true error of 0.6 m. A region's bias term took the noise of one fix for good, which alone came to 5 m.

**Fix.** It takes half the variance of the anchors' median track, since a district lies between two at least. The lever term does likewise.
It never falls below the 0.25 m² with which its factor was fitted, so the default data sheet gives the same regions as before. I did not try a lower floor.

| ground | open share | usable at the end | highest need |
| --- | --- | --- | --- |
| `noisy-gps`, before (3 seeds) | 0 | 0 | 0.45 |
| after (3 seeds) | 0.92 | 0.98 | 0.71 |
| with the day's other changes (6 fresh seeds) | 0.955 | 1.00 | 0.76 |
| 60 stakes, 5 receivers, 500 rounds (8 seeds) | 0.91 | 0.96 | 0.72 |

**`frostmark-field`'s GPS.** On 1,200 stakes and its ice, for 70 rounds and three fresh seeds, it opens 0.779 against 0.815 with the default GPS. The map comes four rounds later, and both end 0.98 usable.
The median reach is 3.4 m against 2.6 m, which will cost more in a storm. I did not run one. The error that all receivers share is still counted twice, in the tracks and in the bias.

**Test.** `test_ground_opens_as_noisy_fixes_are_averaged`.
