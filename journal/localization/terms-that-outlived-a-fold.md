# Terms and modes that outlived a fold

In `replanted-pair`, two of 12 stakes are moved by 120 m. After [the first attempt](thin-ground-has-several-causes.md), stakes still stood outside their regions for good in about one run in four. Two causes of that are fixed here. **The rest is open.**

I put the truth beside each stake's lists, patch, terms and modes. The move leaves five stakes that hang on one other. For 10 to 25 rounds, ranges from before it fold the patches on both sides. Whatever was concluded meanwhile must be given up, and two things never were.

## A term for the hand

A term stood until its source had contrary evidence, since "a frame's hand never changes". But a frame that is laid over a folded patch can change its hand. And a moved GPS stake begins a new life, in which it took its own term from its peers, two to four hops old and with the wrong sign.
Two anchors are left in that piece, so nothing could contradict it.

Now a stake that has news of a moved group gives up its terms, and for 30 rounds neither takes nor testifies any. A source among them issues a newer, empty version, also of a term from an earlier life.

## A mode on the peers' word

With no image, such a stake already took no place from its peers, who may all have been moved with it. But beside a doubted receiver there are images, 60 m to 16 km wide. They admitted any mode, and two or three stakes kept each other 90 to 170 m off.
An image that is too wide for a mode now counts as none there.

## What each gains

Counts are stake-rounds outside a region after round 30. Seeds 201 to 230 were traced while I made the changes, and seeds 301 to 345 were run afterwards.

| seeds | | outside | runs under 90% | open share |
| --- | --- | --- | --- | --- |
| 201 to 230 | before | 338 | 4 | 0.127 |
| | the terms alone | 136 | 2 | 0.105 |
| | the modes alone | 119 | 3 | 0.127 |
| | both | 54 | 2 | 0.113 |
| 301 to 345 | before | 1,060 | 10 | 0.143 |
| | both | 117 | 6 | 0.123 |

Runs with 25 or more fell from 15 to 2 of the 45. The cost is ground whose side only a term decided. The scoreboard's `stakes-moved` did not change.

## Still open

- **A folded patch can last beyond round 30,** and baselines or a pose that came through it somewhat longer. In seed 205 no vote calls the move a group's, so no stake has the news and neither change acts. Seeds 331 and 334 are the same with and without them, too.
  Dropping a range to a peer that was carried off could count as such news. I did not try it: restarts drop ranges too.
- **A group with a moved GPS stake mends slowly.** In `moved-beside-a-pause` the images are within a metre from round 80 or 90. Yet at round 109 modes are 1 to 29 m off, with regions of up to 124 m, and their `moved` alarms wait.
  `Choice._same_mode` tests a mode against its image with a variance that already holds their disagreement, which may be why it is never seated again. All seven were named by round 110 in 1 of 6 fresh seeds without these changes, and 2 of 7 with them.

## The spur is no limit

`test_a_spur_does_not_turn_out_of_its_lobes` blocks ten links by 8 m. I hoped to show that a turned spur with few blocked links gives the same ranges. It does not: under the data sheet, the best other layout that 11 starts found is a tenth as likely as the truth.
It has seven blocked links, and turns the tip by only 10 to 15 m. So a central solve could hold the truth.

I then guessed that the hinge is refused for its misfit, and that the plain line takes its place. That was wrong too. The hinge is accepted, with a chi-square of 1.0 to 2.2 for each degree of freedom and a deviation of 0.04 rad, and is off by up to 0.2.
The likely reason is that its chains change one link at a time from a start with none blocked, and never reach ten at once. The test's draw misses by a few percent, and two others hold. Such a spur has two lobes and is not usable. I changed nothing.

**Tests.** `test_hand.py::test_stakes_beside_a_moved_group...` and `test_a_source_beside_a_moved_group...`, `test_claims.py::test_beside_a_moved_group...`, and `test_known_misses.py::test_regions_hold_long_after_a_pair_was_replanted`, whose seed 205 is an expected failure.
