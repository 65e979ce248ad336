# Restarts and wipes made the stakes forget a crevasse

Entry: K1

It narrows K2.

**Known** from [the earlier fixes](a-crevasse-through-two-wipes.md). An independent tester (a model) added the third case.

| case | cause | fix |
| --- | --- | --- |
| The district is wiped while all others restart | Relays held bars in memory. They also dropped guesses, and 50 rounds after a gap of 3 m all 34 of its quads still counted as such. | Every stake stores the quads that it hears of, guesses too. A later life widens them at the speed bound, by two ranges at most. |
| No stake has a place until the wipe | Nobody could draw a tile, or it went in the plane of lost stakes. | Such bars are guesses now. A neighbour that has a place marks the link that it overhears. A handheld that overhears it marks all the ground in earshot. |
| The banks are wiped 5 to 20 rounds after the gap | The gap makes them give up their places, and they drew nothing until they had new ones. | Near a handheld, a stake marks links that grow together in the wake in which it sees that. |

In the third case a running handheld showed the gap for good in 4 of 4 runs. With the marks it did so in 1 of 4, where some stakes had learnt of the change only from their neighbours' readings. Those now count too.
Of three fresh seeds, one still left 45 m of 220 clear; its wipe came five rounds after the gap. That is open. It has no test: that seed passed on the next build, also with a wipe after two rounds.

A handheld also waits until the edition before has run out, before it shows ground that is newly marked for new disks. The bars must have time to come back. No run showed that race; it comes from reading the code.

**A test that this broke.** `test_a_gap_that_closed_while_its_banks_were_wiped_is_clear_again` had passed only because relays forgot. Now they gave back 8 ha of bars.
A stake that is reminded of a link and finds it closed says so in its word. Those who hear that, and of no open link, stop marking their ground.

**Cost.** A write whenever the barred quads change. A replanted stake at the edge, whose links all grow, shows as a crevasse for up to two editions. Wiped ground opens up to about 20 rounds later.

**What no design could do.** If no stake has a place, no handheld is in earshot, and all who heard of the gap lose their disks, nothing is left that says where it was.

**Tests.** `tests/stake/hazard_map/test_remembered_hazards.py`.
