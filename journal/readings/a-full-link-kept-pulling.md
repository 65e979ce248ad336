# A link with a full end kept pulling

Entry: new

**Found by** `test_nor_do_links_that_get_no_readings_since_an_end_is_full`, after a redraw: 88.9% coverage for 14 rounds. At f6abb436 it passed with a need of 0.90, and two stakes outside.

**Cause.** Such a link gets no readings. Its doubt grew as 0.4 of the ice's worst move, while the shear changed it by 0.7 of that, and all the links across the margin erred one way.
Their small weights still dragged the next row along, to 4.4 m. A link whose rangings fail is dropped at that age, but one with a full end was not.

**Fix.** Both are now treated alike, once the doubt passes a link's own error: the peer's belief and its news of anchors are ignored. A result that agrees with the range still keeps it in use.

| | need |
| --- | --- |
| before | 1.02 |
| only the news is ignored | 1.03 |
| the belief too | 0.82, and no stake is outside for over five rounds |

This is the test's own seed alone. The worst stake still ends 3.1 m off, and I did not trace why.
