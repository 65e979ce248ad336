# Groups that are moved outwards

Entry: H13

Random surveys showed groups that went on claiming their old place, up to 69 m off. In one, twelve stakes at a corner were moved 56 m outwards, and none noticed in 100 rounds.

## Causes

- Most links across such a rim fall silent. Each stake had one or two broken links, and the vote wanted three.
- A stake watches one link in 12 rounds, so the few that broke were read late.
- Stakes that did begin again got their old place back, from baselines and ranges that others kept for peers now out of earshot.
- An image that the peers overruled was dropped, and the mode stayed usable.

## Fix

Two overdue peers, or one broken link, have all links checked. A confirmed broken link whose other end owns to nothing marks a rim, beside two lost links or an unlike break.
One warning from an old neighbour is enough. Any stake that hears of a move drops the ranges and baselines of peers that stay silent. A region holds an overruled image too.

| 90 stakes, of which 3 to 23 are moved by 12 to 70 m | runs with misleading stakes after 30 rounds |
|---|---|
| before | 9 of 40 |
| after | 2 of 40, and 0 of 12 with the last change |

`tests/stake/surveys/test_awkward_ground.py` has a corner that misled on six seeds of six, and `test_sparse_surveys.py` the overruled image.

## What failed

One lost link beside a broken one was too little: one stake in eight has a link in an outage. The same build read peers' clouds before they were unpacked, and took the zeros for broken links,
which restarted whole crowds. Heeding any one warning let a stake that was carried in restart its new neighbours.

## Cost, and what is left

More stakes around a moved group begin again: open share in those runs fell from 0.825 to 0.79. A group that keeps only a link or two can still take its old place again for a while,
and one that keeps none cannot tell its move from a partition. A test of the first is expected to fail.
