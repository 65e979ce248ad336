# A lone move passed for a group's

**Problem.** One GPS stake of 144 is moved by 20 m while it runs, and the test wants 90% of the ground open throughout. After a change to the ledger's traffic, two draws of eight fell to 50 and 77%. Release 0.10.0 and 47a19408 each miss in none of eight.
Coverage stayed at 99%. I first suspected the new tests of receivers and of slips, but both draws come out the same without those.

**Cause of draw 0.** The moved stake had twelve links. Six had broken, and the other six had no result yet, since five were 80 m or longer and most of those had failed to range.
`DisplacementMonitor._count_votes` counts every link that is neither broken nor silent as holding. After four rounds of that tie it took the stake for the rim of a moved group, though not one link had been shown to hold. Its warning closed 70 stakes for about 40 rounds.
In the two other draws that I looked at, a seventh link broke in time. That rule is older than the change, which only drew the exchanges again.

**Draw 3** is another matter. About seven rounds after the receiver was believed again, 31 stakes widened for seven rounds with the cause `anchors`. I did not trace that.

**Not mended.** It only closes ground, and the vote also guards real groups, so a change needs weighing on those. The design to try is to warn of a group only if some link has been shown to hold, as the vote's other branch does. The test has `known_misses`.
