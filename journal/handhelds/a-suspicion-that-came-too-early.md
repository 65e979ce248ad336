# A suspicion that came too early is forgotten

Entry: new

**Found by** `test_a_crack_that_slips_fifteen_times_as_fast_as_it_opens_among_few_stakes_is_barred`, which passed at a9a9c403 and failed at 34a89be9.
It asks that none of the crack is clear from hour 44. All 161 m of it that the handheld had drawn stayed clear for 29 more rounds of ten minutes, until hour 49.
By then it had slipped 2.9 m and opened 0.2 m. This is no hole in a bar: no stake had raised any alarm.

**Cause.** Such a crack is named when both ends of a link suspect it. `CrackWatch.hear` counts the far end's word only if the stake already suspects the link, and otherwise drops it.
A new suspicion is told three times, and then once in each edition, which is six hours here. Of the three links that were suspected, two end at the survey's edge, at stakes with four links that suspected nothing.
So all hung on the link from s20 to s27:

| hour | at a9a9c403 | at 34a89be9 |
| --- | --- | --- |
| 29.4 | s20 suspects the link | the same |
| 30.0 to 31.0 | s27 hears that four times, and drops it | the same |
| 32.1 to 41.8 | the link is in an outage | the same |
| 33.4 | s27 suspects the link. The outage takes its three words, and those of both ends at 36.7 | the same |
| 42.7 | each end tells it once, and both words arrive | both are lost, on a link that loses 17% of frames |
| 43.0 | the alarm; none of the crack is clear | |
| 48.7 | | both words arrive |
| 49.0 | | the alarm; none of the crack is clear |

**It is not a regression** of the rule, though this one survey is barred six hours later. The fault is in both commits, and cost the older one over nine hours.
Other frames changed length, so the two words went out at other instants, and drew other losses. The same survey with other seeds:

| seeds | commit | some of the crack clear from hour 44 | last hour with any of it clear |
| --- | --- | --- | --- |
| 53101 to 53112, fresh | a9a9c403 | 0 of 12 | 28.5 to 36.2, mean 32.0 |
| | 34a89be9 | 0 of 12 | 28.5 to 37.5, mean 32.4 |
| 7001 to 7010, [used before](crevasses-that-handhelds-miss.md) | a9a9c403 | 0 of 10 | 30.0 to 36.8, mean 32.5 |
| | 34a89be9 | 0 of 10 | 28.2 to 36.2, mean 32.2 |

So few runs could not show a small change in so rare a failure.

**Why no chart mends it.** The handheld has no bar to extend. It could bar ground on one end's suspicion, but it hears those only from stakes within range, so that would help only beside the crack. I did not try it.

**Fix.** `hazard_map/suspicions.py` keeps each neighbour's word until its edition expires, and a stake counts it when its own suspicion begins. The alarm in this survey then came at hour 33.5.
An outage may begin before either end suspects, so any stake that hears both words bars the link too. It raises no alarm.

**Cost.** Four valleys of 40 stakes that sheared by 1 m a day for three days had no false bar, before or after. A sharper margin was not tried. The test of a link is the same, so only lost words no longer hide a false one.

## The crack beyond its bar

In six of eight fresh surveys (seeds 61010 to 61017, slips of 4 to 15), 3 to 198 m of the crack were clear at the first alarm, and in two for 40 minutes more.
In both, links at the edge had changed by 1.2 to 1.7 m. Their inner ends suspected them, and their outer ends had only four links.

A stake now bars a link that has slipped by over 1 m if the far end suspects it, and tells of a new alarm in the next round. On the same seeds, three then had 37 to 82 m clear at the first alarm, and one half an hour later.
Where links have changed by less, the crack can still pass its bar.

**Tests.** `slips_fifteen_times`, `tests/stake/hazard_map/test_suspicions.py`, and the last of `test_both_ends.py`.
