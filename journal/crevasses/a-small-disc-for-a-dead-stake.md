# A dead stake closes only a small disc

Entry: new

**Problem.** A stake that vanishes may have fallen into a gap, so 44 m round it was barred for good. A tenth of a season's stakes die.
In a staged season of 2,500 stakes, their bars held another 8.1% of all stakes on day 30, and 11.3% on day 119, besides those that other bars had closed.

**Two causes.** No evidence could ever lift the bar. And until its region had grown to 30 m, which takes 10 to 30 days, a dead stake also closed one and a half times that region.

## The rule

A gap that took the stake has lengthened the links across it, and one that opens later gets [its own bars](close-on-evidence.md). So the wide bar loses all the ground that is enclosed by links which held:
those between the stake's peers that were read before it went and twice since. The stake's own place stays barred, with 6 m round it, for the hole or snow bridge that no range shows.

| choice | why |
| --- | --- |
| Subtract the enclosed ground, and not all or nothing | At the survey's edge, and beside another dead stake, links go round only one side. |
| If two links grew by 0.3 m and 3.5 errors, nothing is lifted | A gap under a metre has no bar of its own, and the links that cross it at a slant would still enclose the place. |
| Two readings | The first may be a daily mean of results from before. |
| The place comes from the neighbours' pattern as soon as the region passes 8 m | That was done only from 30 m on. |
| Nothing is lifted once the peers leave the ice's course by 2.5 m, or have no places | The place follows a move of its neighbours of up to 15 m, which only a wide bar could absorb. With this check off, a crew that set all stakes back by 14 m twice left the dead one on clear ground. |

## Result

The living stakes inside those bars fell to 0.2% of all, on both days. Three bars in four are under 650 m², where each was 6,000. The 248 dead stakes all lay at least 8.5 m inside their bars.
The work takes 3 ms for each dead stake.

**What real stakes added.** At rounds of a minute, the neighbours' `cut` alarms about a dead stake stood for good, and their links barred about 2 ha more. Staged records have no alarms, so they hid that.
Those bars now lose the enclosed ground too. And among a crowd's 366 links, three grew by chance, so the two links that keep the wide bar must also be 2% of all.
With both changes, day 7 of [a crowd's season](../engines/two-small-seasons.md) went from 0.71 clear to 0.95. A death in a crowd still closes a quarter of that small survey for two days.

The dead still count against the clear share, which a season therefore cannot bring above 0.90.

**Tests.** `tests/field/zones/test_dead_stakes.py`.
