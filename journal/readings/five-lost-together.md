# Five stakes that are lost together

Entry: W11

**Problem.** With seven neighbours each, only half of five stakes that vanished together were named `lost`. [Two earlier attempts](../faults/lost-beside-the-long-dead.md) blamed the rule for storms.

**Cause.** I listed every witness's case for the 14 unnamed stakes of seeds 101 to 106. Ten had no witness that heard two others, since their other neighbours were dead too. They would have waited 7 or 14 hours.
The other four passed for the inside of a storm, because few of their neighbours were heard to carry on. That is so in any cluster.

**Fix.**

- Each other stake that is missing at the same time is one more dead link, like a further witness. It counts so if the silence was sudden.
- The share of neighbours that carry on matters only to a witness in a pocket: one that has not heard of most of its anchors since the silence began. Such a witness does not count other stakes either.
- A witness that misses two stakes or more passes on the names that it hears at second hand, until it knows seven. So the count runs along a storm's rim, but does not join scattered losses.

| seeds 101 to 106, seven neighbours | named of 30 lost in fives | named of 240 in a storm |
| --- | --- | --- |
| before | 16 | 10 |
| the first two changes | not run | 38 |
| all three | 30 | 15 |

Without the test for a pocket those figures were the same, but six stakes were named in the storm of `test_a_storm_loses_only...`, which runs from edge to edge.

| fresh seeds 201 to 208 | before | after |
| --- | --- | --- |
| five lost, seven neighbours: named of 40 | 21 | 39 |
| five lost, twelve neighbours: named of 40 | 30 | 40 |
| a storm, seven neighbours: named of 320 | 21 | 57 |

No running stake was named. The one that stayed unnamed had one living stake within the radio's range, which had no case open about it.

**Cost.** More stakes at the rim of a storm in a sparse mesh are named until it ends. Their links were `cut` already.

**The limit.** Let a storm leave a pocket whose stakes have links to four silent ones. They get the same frames as if those four had fallen in, and had been their only way out. So no design names every small loss and no storm.
And a stake whose neighbours are all lost gives the living the same frames whether it is lost or not.

**Test.** `test_five_stakes_that_are_lost_together_are_all_named`.
