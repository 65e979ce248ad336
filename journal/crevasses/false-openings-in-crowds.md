# False `opening` alarms in crowds

Entry: new

**Found by** a run of `frostmark` (seed 5342, in the sim).

**How it showed.** Four links raised `opening`, and none cleared. Each has an end in a cluster. Three were raised in rounds 34 to 42, on links that were shrinking or still.
They barred ground on handhelds. With 3% of readings wild, three surveys of 260 stakes with a crowd of 150 had one, three and two such alarms in 70 rounds.

**Cause.** One link that grows counts as a gap if two more fall silent, which the gap may have put out of range. A link's first result can be wild and short, so the link
seems to grow. And in a crowd, links fall silent all the time, since their far ends give way to other peers.

**Fix.** A step from a link's first result needs a second link that grew. In a crowd, a link whose far end is no longer a peer did not snap. The three surveys now raise none. I did not run `frostmark` again.

**Tests.** `test_a_wild_first_result_beside_dead_links_is_no_gap` and `test_links_that_a_crowd_has_displaced_did_not_snap` in `tests/stake/hazard_map/test_tears.py`.
