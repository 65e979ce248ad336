# A replanted group took its old place again

Entry: new

**Found by** a sweep of 520 fresh surveys, as its only breach of `honest`: kind `group-move`, seed 7333. **Open.**

**How it showed.** 14 of 225 stakes are off for 14 rounds, and restart 50 m away. In rounds 104 and 105, 38 rounds after the restart, two and then three of them are usable and 49.2 m off, which is the length of the move.

**What is known.** 0.8.0 keeps `honest` on this seed, but its frames are drawn differently, so that does not show a regression. It has not been traced.
The time is just after the 30 rounds for which stakes beside a move [give up their terms](terms-that-outlived-a-fold.md), and just before a saved cloud expires at 40. Those are the first places to look.

**Test.** `test_the_regions_are_honest[group-back-in-its-old-place]`, expected to fail.
