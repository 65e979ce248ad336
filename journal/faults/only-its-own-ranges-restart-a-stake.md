# Only a stake's own ranges or fixes restart it

Entry: air-3

**Problem.** Forty rounds after a storm over 20,000 stakes with ten handhelds, stakes began to raise `moved`. Within twenty rounds 964 had, on a front that ran 130 m a round. Nothing had been moved.
A season had [collapsed in the same way](a-suspicion-must-not-spread.md), and that fix had only made a lone warning wait for a second.

## What began it

I logged every verdict in [the cut of 2,500 stakes that handhelds starve](../radio/handhelds-starved-the-survey.md). It had 30. Four came from a stake's own links, and the other 26 from warnings.

Each of the four had one wild result, such as 270 m on a link of 80 m, which opened a vote. Their other peers had had no bytes to speak for 12 rounds, and so voted as silent. Yet those same peers had just answered rangings, which made them the companions of a moved group, to be warned.
I first took these for verdicts of a rim, and looked for a link that had adopted a wild result. None had. **A peer that answers rangings now never counts as silent.**

## What spread it

Three paths turned a neighbour's word into evidence, and each is reproduced by a test.

| path | now |
| --- | --- |
| A warning restarted two rings of peers, if it was seconded or they missed two peers. In a storm all do. | A warning closes their ground for 24 rounds, and has them check their links. Its hops only fall. |
| A stake that thought itself moved told its shift. Every peer whose range to it was unchanged concluded that it had been carried along, raised `moved`, and told the same at once. If the first was wrong, all ranges are unchanged. This fits the speed of the front, though I did not trace the large run. | Shifts are deleted. |
| A restarted peer's new place counted as a broken link if it did not fit, though no range had changed. | Only a range breaks a link. A new link that misfits counts only in the stead of a lost one. |

A place that all live links contradicted for 25 rounds also restarted its stake. It now only gives the place up, unless the stake has lost its links too.
`move_warnings.py` and `shifts.py` are gone, and a record of a move is always two bytes.

I considered keeping shifts for one hop. One mistaken stake would then still name its ten peers, and the field tools take each name for a replanting.

## What the restarts had been doing

A restart had cleared everything that a stake inside a group held of its old place. Without it, four things came back, and each was found by a run.

| what was seen | cause | change |
| --- | --- | --- |
| Rough regions missed to the end, in 2 of 30 fresh moves | A road to an anchor could only shorten within a life. | Beside a moved group, each new stamp measures it anew. |
| A deep group took its old place back with the first news | Warnings reach two hops. | A stake that has the news of the move, and has lost its anchors, closes as if warned. |
| Half of a block stayed outside its regions | Its GPS stakes took their leap for a faulty receiver. | Fixes that leap beside a moved group restart their stake. |
| A GPS stake without fixes claimed its old place | The doubt about its track was in its beacon, and not in its own fix. | It is in both. |

The whole suite then found three more.

- That doubt was tied to a stamp. When the stake left its stale track out, that made a new stamp, and when it took the track back it claimed its old place again. Its own fix now stays in doubt until it stamps a sound one.
- A stake that was put back from two links, with no place in between, had been named by its peers' shifts. A vote of broken links now raises the alarm of a stake that has had no place for 20 rounds.
- A group that came back into earshot had its links severed, for rangings that had failed while its frames did too. It then reopened late in 2 of 8 draws, and now in none. Only tries while the peer is heard count.

## Closing on the first doubt

A moved group kept its place for 25 to 36 rounds (R17). The slow cases that I traced were waiting for a vote.

- The only rim stake of 32 had lost six of its nine links, and on a battery it ranged the one broken link 18 rounds later. A stake now closes once most of its links have ended, until the rest are found whole. It also warns when the rest are merely still heard. That group's last misleading round went from 49 after the move, where the run ended, to 32 with the warning, and to 20 with both.
- A stake with one broken link has no vote. With news of a moved group it now closes and warns. In the one survey that showed this, the last misleading round went from 33 to 12 on batteries, and from 26 to 24 on mains.
- A stake that had just been moved kept its old range list, and one new link then folded its new neighbours' patches. A new link that fits no place now stays out of the patches. In eight draws of `test_the_old_range_list...`, those that missed and broke `honest` went from three to none.
  Passing a lone stake's news on for four hops as well changed five misses to four, which is noise, and was dropped.

**R17 is not closed.** A group that is moved while running still misleads until its rim has ranged a broken link, or until it has been 20 rounds without news. The four hard surveys that I ran after the last change took 12 to 24 rounds, of the 30 that `honest` allows.

## Real moves

Each column is the same 24 fresh surveys of 90 stakes, in which 3 to 32 are moved by 12 to 150 m, a third of them while off. The second has other changes of this release too, and is from before the rule for one broken link.

| mean for each survey | 0.10.0 | now |
| --- | --- | --- |
| restarts | 37.0 | 9.4 |
| stake-rounds outside their regions, from 30 rounds after the move | 4.3 | 0.7 |
| misleading stake-rounds | 95 | 104 |
| the last of those, in rounds after the move; the worst survey's | 7.3; 24 | 6.9; 26 |
| named, of 13.25 | 13.2 | 13.0 |
| sound stakes named, for some rounds | 0.38 | 0.54 |
| open share, in the 65 rounds from the move | 0.756 | **0.700** |
| open at the end | 0.913 | 0.952 |

**Costs.** Ground beside a real move is closed for longer at first, since a warning's 24 rounds outlast a restart. And the inside of a group is named only when it has a new place: `moved-beside-a-pause` had all seven named by round 80, and now has none until later.

**Not run:** the season of R54, and the large survey itself.

**Tests.** `test_move_warnings.py` forces a first false verdict at a storm's rim, a false alarm among stakes without places, peers that claim wrong places, and the wild result. All four fail without these changes.
