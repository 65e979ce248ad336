# A clock that ran ahead was excused as a queue

Entry: new

**Found by** `test_drifting_clocks_stay_together_and_within_the_budget`, on a redraw. With clocks that drift by up to 3,000 ppm, one stake reached the tolerance of 76 s,
took its neighbours' time and began a new life. 83a0b7d does the same on 1 of 4 layouts, so the redraw only showed it.

**Cause.** A stake steps back by under a minute only if its neighbours do not say that theirs lag too, since then the lag is a radio's queue. They said so from 8 s on,
and not by how much. Where all clocks drift, some neighbour always says it, and a stake 70 s ahead waited.

**Fix.** The byte that says it now holds the lag, and an echo counts only if it is 40% of one's own or more. It costs no bytes.
Stakes that took another's time: on 2 of 4 layouts before (seeds 3 to 6), and on 1 of 6 after (3 and 5 to 9).

**Districts.** On seed 8 a whole district drifted from the rest, since each stake follows the median of its own side. At the tolerance the two sides held an election, and a dozen
stakes began anew. A mean would pull across the border, but one wrong clock could then drag its neighbours. Now a stake follows a neighbour that is ahead by over the deadband in three samples, and then takes no step
back for six decisions. A lone fast stake has stepped back before that.

| 50 stakes at 3,000 ppm for 900 rounds | layouts with an election |
|---|---|
| the median alone | 3 of 5 |
| following from 1.5 deadbands, in one step | 3 of 6: a step of 37 s opened a new gap behind it |
| from one deadband, in steps of three quarters of one (kept) | 0 of 12, of which 3 were not run before |

**Cost.** Survey time now follows its fastest district, where before it had no one time.

**Tests:** `test_neighbours_that_see_a_little_lag...`, `test_districts_of_drifting_clocks_stay_together` and the one after it, in `tests/stake/test_clock.py`.
