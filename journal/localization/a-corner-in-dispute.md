# A corner in dispute

Entry: H17

**Found by** the test suite, after a redraw of `thin-dent`. A corner of a thin grid was turned, and one stake was usable and 12 m off for 59 rounds.

**Cause.** Five paths of 5 to 12 m lie close together there. Three of them fit, and sound links are blamed in their place. The stake's own six links all fit, and its image is 9 m off too.
The only sign near by is a peer with two of its six links blamed.

**Fix.** A stake with eight peers or fewer now allows for such a peer being one noticed path off, by the share with which it would follow (`bp/dispute.py`). Nobody misleads, and the worst coverage rose from 92.9% to 97.4%.
The corner is still turned: this widens it, and does not find the right links.

**Evidence.** It is thin. In that survey 27% of the sharp stakes beside such a peer were outside their regions, and 2% of the others. In 20 fresh grids, 2% of the sharp stakes had such a peer, and were no worse than the rest.

**Cost.** Five thin grids had an open share of 0.687, against 0.710 some commits earlier.

**Still open.** After [a later redraw](../project/what-a-partial-list-redrew.md) the same stake misleads again, for 14 rounds: it claims 4.6 m and is 13 m off. Its six links fit, its image is 9 m off too,
and in the rounds that I looked at, no peer's patch blames a link. Six fresh draws of the layout hold, with nobody misleading.

**Tests.** `test_local_frame.py`, and `thin-dent` in `tests/open_bugs/test_regions.py`, which is expected to fail [again](../receivers/marks.md#what-it-uncovered).
