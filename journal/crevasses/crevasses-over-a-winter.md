# A crevasse was carried on by guesswork over a winter

Entry: new

**Found by** an independent tester (a model), on real processes, twice. With its stakes dead, a crevasse rode on at summer speed for 190 days, and was listed 124 m from its place.
In another run the stakes were off for 98 days and came back 120 m away, and it went with them. Routes crossed both.

**Cause.** A guessed drift was drawn as sharply as a measured one. And any step within the speed bound over all the unseen days passed for flow.

**Fix.** The strip is swept along the guess, from no drift to twice as much. If stakes come back within 15 m of the guess, that ends. Otherwise the ice or a crew may have moved them, so the ground between both places stays barred,
and their readings cannot close it. The line goes with them only if the ice could have kept its course, or if no course was known.

**Not built.** A disc that grows at the speed bound would be sure, but is 1.2 km wide after one winter.

**Cost.** A crevasse whose stakes died on ice of 0.8 m a day bars 320 m more after 200 days.

**Still open.** Ice that more than doubles its speed unseen, or whose speed was never measured, leaves the strip.

**Tests.** In `tests/field/crevasses/test_drift.py`: `..._changed_its_speed_...`, `..._replanted_after_a_winter`, and `..._four_times_as_fast_...`, which is expected to fail.

## Two more of the kind

The same tester showed both on real processes, each with a route over an 8 m gap.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A gap was forgotten when its stakes died four days before the next fixed search. | Their regions had grown too wide to count as places. | A search ignores the growth of up to ten silent days. | `test_a_crevasse_is_kept_if_its_stakes_die_before_the_next_search` |
| On still ice, a gap whose stakes had died flew 160 m in 100 days. | One bank's jump passed for its velocity. | Across a jump, the slower bank gives it. | `test_a_gaps_own_jump_is_not_taken_for_flow` |

The slower half of the stakes was tried first, and failed where most stood on the bank that jumped.

That search then broke the case of the stakes that came back elsewhere. Searches of the winter, filled in with next season's places, found the old readings again and displaced the true sighting.
One with no new reading now changes no known crevasse, and a sighting that is in doubt is never dropped.

## A surge in a silence passed for a replanting

**Found by** an independent tester (a model) of these fixes, which caused it. After 17 silent days of a surge, a crevasse was listed 50 m off and no longer measured. Its bar still reached it.

**Cause.** The places that silent stakes carry forward counted as sightings, so the time unseen was nine days short. And ice was allowed only three times its last speed.

**Fix.** The time counts from a stake's newest evidence, and any speed within the bound will do along the old course.

**Test.** `test_a_crevasse_rides_with_a_surge_that_its_stakes_were_silent_through`.
