# A first fix is believed unchecked

Entry: new

**Found by** an independent tester (a model), on real processes. One of six receivers was 27 m off from its first fix. Under 85% loss, or a budget of 1,000 bytes an hour, its stake claimed 2.35 m from round 21, for over ten rounds.
One that was 800 m from the others took coverage to 83% for a round before it was named.

**Cause.** A fix counts as checked after 20 rounds without witnesses, so that a receiver which has none can be used. Baselines may only be slow. Among five or more receivers, other stakes give an unchecked fix no doubt.

**Tried, and not kept.** A fix waited up to 100 rounds while receivers were known to which there was no baseline.
On the scarce radio, misleading stake-rounds fell from 49 to none, but the open share fell from 0.123 to 0.004, since the sound receivers waited too.
Under loss nothing changed. The far receiver was not tried.

**Still open.** `test_a_wrong_first_fix_waits_for_witnesses_that_are_slow` is an expected failure.
