# News that is on its way closes its stake's links

Entry: new

**Problem.** Until an alarm's details had come, the office closed only a disc round the stake that had raised it. The link that it names can reach twice as far. The full record bars that link, and the necks that this leaves.

**Design.** The office bars as much as the news could, and narrows that as it learns more.

| it has | it bars |
| --- | --- |
| a bit or flare that tells of an alarm, and names a later standing; or only some of a standing's items | every link that the stake may have, by the stakes' places, and the necks that this leaves |
| an alarm whose link it has never read | that link, as before, and now its necks |
| all of a standing's items, but not the readings that they name | those links. A step leaves necks open in the full record, so it does here |

**Measured** on one run of `python -m benchmarks.gateways batteries-small --seed 41`: 300 stakes on batteries, 5% of which die in three hours, and then a storm. Each of 15 maps has only what had reached the gateway by then.
The figures are shares of the stakes. The full record had 0.754 of them on clear ground.

| rule | on the office's clear ground | on ground that only the office shows: mean; worst | of that, closed in the full record half an hour before too |
| --- | --- | --- | --- |
| before | 0.640 | 0.016; 0.050 | 0.003; 0.010 |
| only links whose other end is overdue too | 0.631 | 0.012; 0.043 | 0.002; 0.010 |
| **all links** | **0.530** | 0.007; 0.023 | 0.001; 0.003 |

I had taken the whole difference between the maps for this bug. Four fifths of it is under half an hour old, which is about the lease. The last 0.003 is one stake in a neck whose width is just on the limit, and the two maps' places differ by 0.3 m.

**The cost is large:** the office's share of the clear ground fell from 0.85 to 0.70. Each death makes several neighbours raise an alarm, and only 42% of the details came within an hour. In the calm first hours it cost under 0.01.
The narrow rule is nearly free, but it waits for the slower end of each link, which on batteries may try it tens of rounds later. Clear ground would then no longer mean that no stake there knew of a gap, so I chose the wide one.
What would win the ground back is details that come sooner, or a label that says when an alarm is only about a silent neighbour. Neither was tried.

**What failed.** I first closed all links for a standing that lacked any reading. One stake's faint, false step then cut a strip of four rows for as long as its readings were lost.

**A step in a single link** moves the labels of both its ends, but tells of no alarm. I had left that to their two discs, and a second reader (a model) found 5 m of a link of 87 m clear between them.
The office now also bars any link whose two ends both name a standing that has yet to come. That changed none of the 15 maps' shares.

**Tests.** `test_all_links_of_a_stake_are_closed_from_its_alarms_bit_until_the_details_come`, `test_a_link_is_closed_while_both_its_ends_have_news_that_is_no_alarm` and `test_news_is_of_any_link_until_all_its_items_have_come_and_then_of_those_that_they_name`.
