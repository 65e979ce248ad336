# The offer asks to be passed on

Entry: D7, K108

**Problem.** An end with under six neighbours, a *thin* end, had its readings passed on by [saying each twice more](the-answer-quotes-the-offer.md), as a spare.
That waited ten rounds after a restart, and through a scarce radio's cold start. The reading was acknowledged meanwhile, and a restart forgot it. Seeds 2 and 3 of `benchmarks.overhearing wipe-scarce` lost 3 and 9 readings.
