# A bar was taken for a crevasse, and an id passed to its neighbour

**Problem.** On day 80 of [season B](../engines/a-whole-season-of-fourteen-stakes.md), a crevasse of 1.1 m left the list, and one that lay 143 m away got its id. Its record showed that again in 15 s.

**Cause.** That day's search gave one sighting for both. Its line was the 58 m of the clearer crevasse, and its bar was 400 m long, since a clearer line takes over the ground of the one that it replaces.
The inventory matched sightings by their bars. This one covered 86% of the other crevasse's line, with which it shared no link. So the two entries became one, under the older id, and were drawn by the clearer line.

It was not rare. `python -m benchmarks.crevasse_pairs` stages a slow crevasse and a later, faster one, whose middles are 200 to 300 m apart. An id passed to the other in 14 of its first 40 seasons.

**The kind.** Any sighting that matched an entry could redraw it anywhere, and any that matched two could join them. Nothing tied an id to a place.

**Fix.** A number belongs to the links that crossed the crevasse when it was given.

| step | what it was added for |
| --- | --- |
| A bar matches only within one link of the entry's line. | Season B, and a new crevasse whose bar covers an old one. |
| Only a line that crosses a number's links may redraw its entry. Any other adds its ground, and is measured as a further stretch. | A faint line through two crevasses, which joins them at the next search. |
| That line must be at least half as clear as the present one. | Lines are ranked by strength times length, so a long faint one took a short crevasse's place in a forced test. Day 70 of season B had one that scored 473, where the slow crevasse's scored 510. |
| A line must cross most links of each to join two numbers. | With one link enough, seed 5853 of `field_seasons` still lost a crevasse on day 40. It was first drawn 441 m long, and a later one crossed that line. |

Two that do grow together keep the older id, as before. `includes` now gives the other, in `crevasses`, the briefing, the map and the exports.

**Not chosen.** Never joining entries: those that overlap share one opening between them, and [two such were once called closed](crevasse-inventory.md#measuring-the-opening).
Keeping the search from joining bars: it would open ground, and a faint line through both would still move the id. Neither was built.

## Result

With the first two steps, season B kept both crevasses on days 80 and 84. The steps were not weighed one by one.

| `crevasse_pairs --seed 5801 --seeds 24` | before | with the first three steps |
| --- | --- | --- |
| seasons in which an id passed to the other | 6 | 0 |
| seasons in which a crevasse left the list | 7 | 0 |
| crevasses listed at the end, of 48 | 40 | 48 |
| entries too many | 0 | 0 |
| widths that held | 227 of 233 | 267 of 267 |

| `field_seasons score --seed 5851 --seeds 6 --stakes 500 --days 40` | before | three steps | all four |
| --- | --- | --- | --- |
| of 24 crevasses, listed in time | 21 | 21 | 21 |
| listed at the end | 19 | 22 | 23 |
| widths and rates that held | 100% and 97% | 100% and 96% | 99% and 96% |
| false crevasses | 0 | 0 | 0 |

The fourth step came from these seasons, so they are not fresh for it. The one crevasse that is missing at the end was never listed.

**Left.** A first line that is drawn far too long has links on ground that does not open. If a clearer crevasse begins across that part, and is never listed apart, it may redraw the entry there. No season showed that.
A search can also still give one sighting for two crevasses that are both new. The fainter is then barred, and is listed once a search sees it alone.

**Tests.** `tests/field/crevasses/test_ids.py`.
