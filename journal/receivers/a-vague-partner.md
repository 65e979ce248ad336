# A vague partner

**The problem.** The calm `demo` of seed 713 closed for good, with every reach at 32 m.

All baselines put one GPS stake about 15 m from its sound fix. It should have left itself out.
But a fellow whose baseline is vague fits just as well if it shares the offset, and that account won by log odds of 0.1. One claim closes a small survey, and a standing claim outlives odds of eight against it.

**The fix.** The claim is made as before. If it could be the only one off, and 20 rounds after its last baseline no other receiver doubts itself, it needs odds of eight in favour.
That survey is 97% usable from round 52. Asking as much from the start would open ground before a true partner could speak.

**The rate.** None of 100 further seeds had a dispute in its first 18 rounds.

## Open: on thin ground every baseline is vague

With four of six receivers off by 11 to 66 m, `six-neighbours` misleads on 11 of 12 seeds, and `thin-valleys` on 3 of 4. Hundreds of stakes do so at 13 to 19 m, and at most a few dozen beyond that. Six runs that went on to round 120 still misled.

No receiver makes any claim. Its baselines allow for a fault at every joint, which gives their lengths deviations of mostly 10 to 400 m.
The mesh is a slow witness, since it starts from the fixes. On six seeds the chi-square of its tie points was 2 to 8 in round 40, against 1 to 3 when sound. In round 62 it was 6 to 24, against 2 to 6.

Closing wherever the test has no power would close all sound ground of that kind. I did not build that.
Most of those lengths are really good to a few metres, and show the offset to the eye. So a robust test on their nominal variances is the next thing to try.
