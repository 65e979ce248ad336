# Regions tighten in a partition with short rounds

Entry: new

**Found by** an independent tester (a model), on real processes and three layouts. [Such scenarios are now refused](../planning/inputs-that-nothing-checked.md).

**How it showed.** With `round_s = 5`, median reach in a partition without GPS still fell 40 to 50 rounds after the cut, which breaks `widening`. Coverage stayed at 100%.

**Cause.** The budget then lets a flood cross one hop in 12 rounds. Stamps from before the cut go on arriving for 50 rounds or more, and count as news. Deep in the partition they look just as they do in calm weather.

**Attempt.** I let no stamp count as news for more than 12 rounds after it was made. The two layouts that break in the sim then hold.
But stakes far from a receiver never have news: a calm survey of 150 stakes and five receivers ended 0.50 usable, against 0.71. Larger surveys have longer roads, so I left it out.

**Test.** It was an expected failure, and now runs the scarcest radio that is accepted.
After [an unrelated fix](a-storm-passed-for-a-cut.md) its seeds 1 to 8 all held, but one of the next 16 did not. So it ran all 24.
