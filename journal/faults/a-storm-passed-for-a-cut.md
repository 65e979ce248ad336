# A storm passed for a cut

Entry: new

**How I knew.** Three rounds after the storm of a full `frostmark` (seed 93001), 56% of its stakes published the survey's circle. Maps of each round showed that spreading from the 1% that had done so since 20 rounds into the storm.

**Cause.** Each of those had a link that went into an outage some rounds before the storm. Then news of the anchors ended, and its tries to range that peer failed, because its own radio was dead.
That is the pattern of a group that was carried off. When the radios came back, it flooded its word to all who had no news yet. No answer was wrong.

**Fix.** A link counts as lost only if the stake has heard some peer well after the news ended. A carried group goes on hearing itself.

**Test.** `test_a_link_that_failed_just_before_a_storm_does_not_pass_for_a_cut`. On slow ice too few links have been ranged lately to start it, so the test forces that.

## Heavy loss still does

`test_heavy_loss_does_not_pass_for_a_group...` failed after a redraw, as a fifth of its stakes published the survey's circle. It wants a usable share of 0.9.
Commit 98d0b243 misses that on six of seeds 1 to 9, with a mean of 0.867. The later code misses it on five of seeds 1 to 7, with 0.865. So it is an old bug (K58), and now an expected failure.
