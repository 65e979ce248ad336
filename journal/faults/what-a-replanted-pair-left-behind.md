# What a replanted pair left behind, and why a spur turned

This mends most of W7, and [a later entry](../localization/an-obstacle-at-a-neck.md) mends what is left open here.

These misses were put down to blocked paths that nothing can check ([earlier entry](../localization/four-stakes-left-on-a-neck.md)). That guess was wrong for the pair, and half wrong for the spur.

## The replanted pair

The stakes that missed were 17 to 170 m off, which no blocked path explains. I compared every list, patch and baseline with the truth, and found four causes.

1. **Old lists lived on.** Stakes kept and relayed the lists of peers that had gone, and used links that the other end no longer listed. A link now leaves the patch once either end disowns it.
2. **Patches held parts that were all but free.** The move leaves one stake as the only joint. The fit's damping gave the far side a variance of about 20 m², which passes. Variances now use a play of two radio ranges.
3. **Baselines counted to infinity.** One to the receiver's old place circled among five stakes for 40 rounds, as its road grew from 50 to 640 m. After an anchor's fix leaps, a longer road must bring a newer survey or another length.
4. **A wrong mirror outlived its evidence.** A receiver had testified from such baselines, and its term stood for good. A leap near by now makes stakes as wary as news of a moved group does.

| with, in order | runs of 60 under 90% coverage after round 30 |
| --- | --- |
| none | 7 |
| 1 | 6 |
| 2 | 4 |
| dropping silent peers after a leap | 6 |
| 3 | 4 |
| 4 | 0 |

Each step redraws the runs, so only the last is clear by itself. The others each removed a cause that I had traced. One of the 60 still misses in round 16 alone. On 60 fresh seeds none misses after round 30, and one does in rounds 16 to 18. I did not trace that one, which is an expected failure.

I also let a receiver's term lapse when its baselines no longer bore it out. That added nothing to the fourth step, so I took it out.

## The spur

One obstacle lengthens every link from one side of a spur to its neck. Most of that passes for a turn. The rest makes sound links seem too short, and the hinge dropped those as wild readings, without a trace.
They now count in its chi-square, and any chi-square beyond chance is put down to the hinge.

I blocked one side by 3 to 18 m, on necks of 4 to 10 stakes.

| design | runs with a far stake outside its lobes | cost |
| --- | --- | --- |
| as it was | 12 of 24 | |
| the chi-square's excess, and lobes of 4.5 deviations | 7 of 24 | tight lobes on `ridge-small` fell to 74% |
| the excess, and the move by the paths that were found | 5 of 24 | sound hinges were looser |
| **the excess, with the ranges that are too short** | 0 of 24, and 3 of 24 fresh | none seen without an obstacle |

**Still open.** Those three miss, and one is an expected failure. A part of this is a limit: if the excess on each link is what a turn would give it, the ranges are those of a sound spur that lies turned.
I have not shown that the three are of that kind.

## The thin corner

`thin-dent` misled nobody on its own seed and on six fresh ones, at a need of 0.66 at most. A district that turns behind a narrow place is in [each-doubt-once.md](../localization/each-doubt-once.md).

**Tests.** `test_old_evidence.py`, and the pair and the spur in `test_known_misses.py`.
